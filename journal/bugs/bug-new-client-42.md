# NEW-CLIENT-42: a denied message can be logged once a recovery has lost its rival

Where a member has kept a lock on the message, it has no fix, since P1 and P4 allow no other answer. Where a member has kept only the slice, it is fixed.
So is the form in which the publisher knew its number to be taken: see [NEW-CLIENT-50](bug-new-client-50.md).

**How it shows.** A developer found it with random runs of several processes of one ID against scripted members. A process signs a slice for a number that it takes to be free. The message fails with `SEQUENCE_CONFLICT` or `FENCED`, on a true proof that another slice has its place.
A recovery then loses that slice, and a member that has kept the denied one, or a lock on it, has it logged. An app that has meanwhile sent the message under another ID has it twice.
Some 19,000 such runs without a recovery, a third of them with trimming, found no wrong answer.

**Cause.** A signed slice was valid for as long as its ID, and the recovery takes the log back to a state that it continues.

## The fix for a slice without a lock

After a recovery, a replica prepares a new batch only if each slice is signed for that recovery or a later one. A publisher signs again the slices that it still waits for, and a denied slice is not among them.

- **No format changes.** The number is the last leaf of the request's tree, which is filled up so that this leaf is the last sibling in every slice's path (`Authorship.sign`). The signature and the tags already cover the path.
  So receipts, exports and their verifiers are as they were, and before the first recovery every byte is.
- **Exactly-once and resends.** The header stays the same, so both copies of a slice hold the same numbers, at most one is logged, and a proof of either settles it. A slice that the log has passed is answered from the log, whatever it is signed for.
- **Locks.** The rule is for new batches. What a plan keeps is certified as before.
- **Progress.** A node refuses an older slice as busy, and drops those that it holds when it learns of a recovery, so no leader is timed for one. If the member that refuses names a later recovery than the publisher knows, the publisher asks all members (`LastRecovery`).
- **A liar that names the next recovery early** would get a slice that outlives it. So the number takes the word of f + 1 members. The first version stopped there, and `LostProofsTest#aProcessThatIsGivenItsSessionStillPublishesThroughOneMember` failed.
  Now, while no quorum answers, the publisher takes the highest number that anyone names. If such a message then loses a race, and the number has not been borne out, it fails with `OUTCOME_UNKNOWN`.

**What else was weighed.** A session holds its start time, so a plan could bar the sessions from before it. But safety would then rest on apps' clocks, and an app may choose its session. Tags that depend on the recovery would not do, since a signature is always taken in their place.
A field in the header would make a slice that is signed again another slice, and would change every receipt.

**Cost.** None before a group's first recovery. After it, for good: each slice's path is 32 bytes longer, or a few hashes more for the last slices of a request. A client's first slice to the group is refused once, and waits for a ping to all members.
A publisher that is written without the library must name the recovery too. A liar can turn a `FENCED` or a `SEQUENCE_CONFLICT` into `OUTCOME_UNKNOWN`, if the message was signed while no quorum answered.

**Tests.** `DenialBeforeALossTest#andOneThatLostARace` was marked as a known bug, and the scripted members now apply the rule as real ones do. The three tests after it are new.
`SlicesAcrossARecoveryTest#aFencedMessageStaysOutThoughItsRivalIsLost` has real replicas, and fails without the rule. So do `LostTopicTest#aLeaderCannotLogASliceThatWasSignedBeforeTheLastRecovery` and `#aHomeRefusesSuchASliceSoThatNoLeaderIsTimedForIt`.
The other tests of the replica sign for the highest recovery there can be, so that this rule does not stand in for the one that they test. `SliceOfALostSessionTest` uses the library, so this rule too now keeps its slice out, and it also checks that the slice names a session.

## What remains

**Why no fix is possible for a lock.** Let a quorum prepare the slice, and one member keep the lock. Take two histories. In one the batch is certified and acknowledged. In the other the view changes, the rival is certified, and the slice is denied.
All other members then lose their disks, and that member reports the lock. The reports are the same in both. A plan must keep the batch in the first, since it keeps all that an honest reporter holds. So it keeps it in the second.
Nobody sends the slice again, so no rule for admitting slices can help.

**What was built and taken out.** Every slice that a log could have taken failed with `OUTCOME_UNKNOWN` in place of the denial. The answer was then never wrong, but the message was still logged.
And with no recovery at all, no process was told `FENCED` any more, and a race was never a conflict. Eight tests of those promises failed, such as `RestartTest#theEarlierProcessIsFenced`. That is a weaker promise, and no fix.

**Test.** `LostTopicTest#aReportedLockUndoesADenialOnlyIfNoReportHasTheRival` is the history above. The denial stands if a single member reports the rival. In either case the number holds exactly one of the two slices, though both are sent again.
It replaces a test that asked for the lock to be dropped, which would lose the acknowledged message of the first history. The threat model names the exception, and the client's guide says what to do.

**In the simulator.** Seed 12200412 with `--groups 2 --losses --expiring-ids --registers` broke `P6_NO_FALSE_FAILURE` on 08957ef8, and is very likely the form with a lock. The trace shows a batch with the message, locked before a recovery that gave it up.
The new log grew to height 21. A later recovery lost that log and went back to the first branch, and the batch was then certified. The trace does not show the denial. By elimination it was a conflict or a fencing in the log that was lost.

**How it left the list.** [A second check](../outside-the-promises.md) found that it takes more than f faults. It is now in [the threat model](../../docs/threat-model.md#cases-that-take-more-than-f-faults). `LostTopicTest#aReportedLockUndoesADenialOnlyIfNoReportHasTheRival` has taken the marked test's place.
