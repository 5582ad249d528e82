# NEW-CLIENT-42: a denied message can be logged once a recovery has lost its rival

It is open for a message that lost a race. No fix is possible where a member has kept a lock on it. Where a member has kept only the slice, a fix needs a new format of slices, and was not built.
The form in which the publisher knew its number to be taken is fixed: see [NEW-CLIENT-50](bug-new-client-50.md).

**How it shows.** A developer found it with random runs of several processes of one ID against scripted members. A process signs a slice for a number that it takes to be free. The message fails with `SEQUENCE_CONFLICT` or `FENCED`, on a true proof that another slice has its place.
A recovery then loses that slice, and a member that has kept the denied one, or a lock on it, has it logged. An app that has meanwhile sent the message under another ID has it twice.
Some 19,000 such runs without a recovery, a third of them with trimming, found no wrong answer.

**Cause.** A signed slice is valid for as long as its ID is, and the recovery takes the log back to a state that it continues. Lost messages [can be logged again](../docs/guides/recovery.md) for the same reason.

**Why no fix is possible for a lock.** Let a quorum prepare the slice, and one member keep the lock. Take two histories. In one the batch is certified and acknowledged. In the other the view changes, the rival is certified, and the slice is denied.
All other members then lose their disks, and that member reports the lock. The reports are the same in both. A plan must keep the batch in the first, since it keeps all that an honest reporter holds. So it keeps it in the second.
Nobody sends the slice again, so no rule for admitting slices can help.

**What is left to try.** That argument does not reach a member that has kept the slice and no lock, since no quorum need have prepared it. To have each slice name the last recovery should shut that member out.
It changes the format of every slice and receipt, and was not built.

**What was built and taken out.** Every slice that a log could have taken failed with `OUTCOME_UNKNOWN` in place of the denial. The answer was then never wrong, but the message was still logged.
And with no recovery at all, no process was told `FENCED` any more, and a race was never a conflict. Eight tests of those promises failed, such as `RestartTest#theEarlierProcessIsFenced`. That is a weaker promise, and no fix.

**Tests.** `DenialBeforeALossTest#andOneThatLostARace` and `LostTopicTest#aReportedLockCannotBringBackASliceThatWasDenied`, which are marked as known bugs. The first is the form without a lock, and the second is the history above.

**In the simulator.** Seed 12200412 with `--groups 2 --losses --expiring-ids --registers` broke `P6_NO_FALSE_FAILURE` on 08957ef8, and is very likely the form with a lock. The trace shows a batch with the message, locked before a recovery that gave it up.
The new log grew to height 21. A later recovery lost that log and went back to the first branch, and the batch was then certified. The trace does not show the denial. By elimination it was a conflict or a fencing in the log that was lost.
