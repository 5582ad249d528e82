# NEW-CLIENT-42: a denied message can be logged once a recovery has lost its rival

It is open.

**How it shows.** A developer found it with random runs of several processes of one ID against scripted members. A message fails with `SEQUENCE_CONFLICT` or `FENCED`, on a true proof that another slice has its place.
A recovery then loses that slice, and a member that has kept the denied one has it logged. An app that has meanwhile sent the message under another ID has it twice.
Some 19,000 such runs without a recovery, a third of them with trimming, found no wrong answer.

**Cause.** A signed slice is valid for as long as its ID is, and the recovery takes the log back to a state that it continues. Lost messages [can be logged again](../docs/guides/recovery.md) for the same reason.

**What was weighed.** The library alone cannot help, since it answered before the loss. A slice could name the last recovery that its publisher knows of, and the log could refuse one that names another.
Every publisher would then have to learn of a recovery from f + 1 members, and sign all that it has out again. Inherited batches would need an exception. That changes the slice's format and the rules of ordering, and was not built.

**Test.** `DenialBeforeALossTest#andIfItLosesThat`, which is marked as a known bug. The other method is its control.

**In the simulator.** Seed 12200412 with `--groups 2 --losses --expiring-ids --registers` broke `P6_NO_FALSE_FAILURE` on 08957ef8, and is very likely this bug. The trace shows a batch with the message, locked before a recovery that gave it up.
The new log grew to height 21. A later recovery lost that log and went back to the first branch, and the batch was then certified. The trace does not show the denial. By elimination it was a conflict or a fencing in the log that was lost.
No slice was sent again there, so naming the recovery in a slice would not cure that form: a plan that brings a branch back undoes every answer that was given on the other.
