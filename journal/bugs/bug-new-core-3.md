# NEW-CORE-3: one lying leader kept a wiped member from rejoining

**How it showed.** In a test, written after reading the fix of [CON-1](bug-con-1.md). One liar led an idle partition, and gave the wiped node no echo. In each view it certified one batch, and gave one honest member alone a lock on three more.
The wiped node had not rejoined after 15 views, and nothing would have ended that. Until it does, it leads nothing and is no witness for another's rejoining.

**Cause.** The node had to certify as high as the locks that were echoed for its *present* view. Each attempt to rejoin brought a new view, and with it a higher lock. A lock that is stuck is shown to the others after 30 s, but each certificate restarts that wait.

**Fix.** The node keeps the lowest height that any one view's quorum of echoes has demanded (`ViewVotes.heightToRejoin`). The proof of P7 asks no more: views only rise, so the node is still above all that it has forgotten.
Now the liar must either certify up to that height, or let the lock be shown.

**Test.** `RejoinPastALoneLockTest#andIfItCertifiesOneBatchInEachViewAndLocksThatMemberFurtherAhead`, which failed before the fix.

**A slow liar.** A liar could still delay the rejoining by 30 s for each of the 256 batches that a lock may be ahead, since each certificate restarted the wait. `AbandonedBatches` now shows a lock 30 s after a height was locked, unless that very height is certified by then.
`aLockFarAheadIsShownThoughTheLiarCertifiesABatchNowAndThen` shows it.

**Cost.** Two numbers for each partition.

**Second reading.** By reading, the rule is safe. The node signs nothing in the partition between the echoes and its rejoining, so they still lie above all that it has forgotten, and its asks are counted from its present view.
The height is kept only in memory, and so goes with the nonce. If a recovery comes in between, the node has never voted in its views, and the rule for its base still applies. The model has the rule in its searches in any order, which stay safe at about their former size. The old rule is its planted bug `rejoin-height-rises`.
