# KN-42: a second change of the size that comes too soon halts partitions (open)

**Found by** a model that had not written the code, [with a patched `tally`](../checks/forking-the-leave.md).

**Cause.** Only neighbouring generations' quorums are sure to share an honest member, so the gate keeps a replica silent where the last generation certified nothing. Only `tally` refuses the enactment that leads there.

**What was considered.** None of these was built.

| Rule | What stands in the way |
|---|---|
| A replica of group 0 withholds its vote until it is done itself | It knows nothing of the other groups. A slice that waits without a vote also makes its leader be accused. |
| The enactment carries a quorum's signed word from each group, and has no effect without it | An enactment's effect is judged from its batch alone, also by clients and by the second verifier. So this changes `EpochProof`, the roster file, the vectors and that verifier, and needs a new question for the word. |
| Each group's word is a governance record, and a batch with an early enactment is invalid | The verifiers stay as they are. It needs the question, the record, a refusal for the slice, and a way for a quorum to go on without a group that is lost. |

The last is the smallest whole rule. It must hold from a new level on, and the gate stays for the logs before it.

**Meanwhile.** `tally status` names the cause, and a recovery ends the halt with no loss.

**Test.** `AddedSeatTest.aSecondSeatThatIsSubmittedTooSoonHaltsNoPartition`, marked as a known bug.
