# A second reading of changed tests, of bugs called unfixable, and of the changelog

A model that had written none of the changes read the commits from 44449001f to 3d3a36b6f. It built and ran nothing, so every verdict here is by reading, and every proposed fix is untried.

## Changed tests

Two changes are not as strict as what they replaced.

**`RecoveryFromARottenDiskTest` had its workload changed.** Its assertions are the same, but its helper now gives every topic a retention of 15 minutes, which turns the new checkpoint after each mebibyte off.
One case does assume that the rotten message is the last batch, and that assumption became untrue. But its story, which is rot in large messages of a topic with default settings, is still a real one, and this class no longer runs it.
`anotherMembersBatchesBridgeTheDamage` has its rot in the middle of the log, so the stated reason does not apply to it. It should get the default retention back. `aDamagedFolderReportsWhatItProves` needs a twin with the default retention, which demands the `LOSS` and the intact message.
Both have been done since. `alsoUnderTheDefaultRetention` makes every demand of the old case, and `alsoIfACheckpointFollowsTheRot` has the old sizes and judges every command.

**`LostBranchTest` is weaker in one case.** `thievesOfRetiredKeysCannotMisstateARecoveryThatNobodyRemembers` demanded that the plan not take the forged account. It now demands that the plan call that recovery unsettled, and that the signer's own folder correct it.
That is right for a plain `sign`, which refuses. But with `--without-earlier` the plan still takes an account that retired keys have signed, as the protocol's reference says. So the old test was not wrong for that path, and what is left of KB-6 needs a marked test.
The other changes in that class are sound. The old case for CORE-804 asked the planner for something that none of its inputs held, and those same inputs must now leave the recovery unsettled. The case for KB-17 lost its mark with its body unchanged, and a new marked case has what remains.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `RateQuotasTest` | Yes. It took the height for the number of slices, and checkpoints add to the height. | Yes. It counts the slices, with the same numbers, load and timing. |
| `RoomForEveryoneTest` | It became wrong, since the new checkpoint is charged 512 bytes. | Yes. Its upper bound rose by 1,000 bytes, and its window shrank from 10,000 bytes to 2,000. |
| `aLostTopicLeavesTheStoresAfterTheDefaultRetention` | Yes. It demanded the deletion of what may be the only copy of acknowledged messages. | It is stricter. It demands deletion after a rescue, and none without one. |
| The rest of `BackupWithColdHistoryTest` | No old case was changed. | Yes. One case was added. |
| `EncryptionAfterALeaverTest` | No. A revocation was inserted, which moved the proposal's number from 1 to 2. | Yes. All old assertions stand, and two were added. |
| `BadInputTest` | Yes. The marked case accepted any exception, and never checked that nothing was logged. | It is stricter. It checks that the next message follows the previous one directly. |
| `NarrowLinksTest` | No. It was rearranged for a new marked case. | Yes. The old cases keep their lines, loads and deadlines. |
| `OffsetsAcrossGroupsTest` | No. The cases of 44449001f were only rearranged. | Yes, for those. |

Two cases of `OffsetsAcrossGroupsTest` that are new since 44449001f were changed afterwards. One now asks on a new connection each time, with the same assertions, and the commit gives no reason for that.
The other, `aMembersBareCommitOfALostOffsetDoesNotStand`, was eased in b8a16e388, and got its demand for a refusal back in 13de5f334. It did not get back the poll between the recovery and the commit.

That leaves a case of CONN-1001 untested, which by reading still skips records. A member joins again and asks for its offset, so `lookForALoss` passes it. The log has already grown past its old offset, so `lookAtTheEnd` passes it too. Its bare commit of the old offset then stands.
`norDoesOneBeyondTheEndFromAConsumerThatHasAskedAgain` should show this if its last publish is moved before its commit.

### Tests that are gone

No test method is gone without a successor. These eight have been moved, renamed or replaced.

| The method at 44449001f | Its successor |
|---|---|
| `aKeyBearsOneNameOnBothBranches` | The vector `credential-under-a-lost-name` replaces it. |
| `aPasswordUnderAnUnusualNameStaysOutOfAPlainTopic`, `aConnectorsPasswordStaysOutOfAPlainTopic` and `soDoesOneInsideAnAddressOrBesideAPlaceholder` | `aConnectorsPasswordStaysOutOfAPlainTopicWhateverItsNameOrForm` replaces them, since all settings are now refused. |
| `mirrorMakerMustSayWhetherItCopiesAbortedTransactions` | `PlainCopiesTest` has both its refusal and its acceptance. |
| `sixteenSubscribersKeepTheirPartitionsWithMembersFarApart` | Its namesake allows 600 s to settle. The old limit of 50 s stays in a marked test. |
| `anEarlierProcessThatNeverPausesDoesNotKeepItsSuccessorWaiting` | It moved to `RestartedPublisherTest`, and still allows 10 s. |
| `aConsumerThatAssignsItselfPartitionsIsNotedInAFullTable` | `ResumedOffsetsTest` has the story through a gateway. |

## The arguments that no fix is possible

Four do not hold in full, so each of those bugs has a fix left to try.

- **KC-3 holds only for a reader that is cut off.** The bug also shows on a healthy exchange. There a lone reader could answer the same `RollCall` as a gateway, and look at a shared group's leases before it starts. Silence would let a newcomer in, so P5 would be kept and a dead reader could be followed. The page accepts just that incomplete fix for the other pair of readers.
- **NEW-KAFKA-92 holds for a late question between two late tries, but not for a gateway that never saw the retry.** That gateway lacks knowledge which its predecessor had, and which could be stored. Each such request already writes a mark, which could keep the hashes of the producer's last few requests. A successor could then apply the rule that it applies from memory.
- **GW-805 shows that the gateway cannot know a group's setting, but not that it must skip.** Two groups of one client name are confused only because the second waits for 4 s at most. To make it wait until the first has fetched or left costs only availability, which the rules accept. For a group that has yet to fetch, handing generations over would remove a short restart as a trigger, and that was weighed but never tried. No exact fix was found for its other rebalances.
- **GW-701 holds only while one connection serves several groups of nodes.** The page itself names a way round that, a broker for each group, and rejects it for its cost without trying it. Two real attempts did fail, which the rules accept as a ground to stop. But the bug should not be called impossible to fix.

The others hold.

- **GW-203 holds.** A lease on the count would stop readers, against P5. To refuse a key that fits only the old count would fail apps that name their partitions, and to move it would make the acknowledged offset false.
- **NEW-KAFKA-30 and NEW-KAFKA-91 hold,** in the form that no gateway can both avoid every double and take every correct send. To place records by a hash of their contents would break named partitions. To show one leader would fail sends with keys, since a request for metadata does not say what will be sent. That is a stronger reason than the uneven load which the page gives.
- **NEW-KAFKA-93 holds** as the price of the fix of NEW-KAFKA-91. Any rule that takes the repeat sooner takes the retry too.
- **NEW-KAFKA-31 holds.** The two requests are equal in every byte. To stamp all records at the gateway would only discard every app's timestamps.
- **KC-8 holds** for a lying quorum. For a lost added group it holds only as a choice between two promises. To demand a quorum of group 0 before every first plain message would end the leak, and would break P8 while that group is down.
- **OPS-405 holds** for the topic, whose name and rights are stored nowhere. Its messages can now be rescued. The page says that sealed ones stay sealed, and should say why.

## The changelog

The changes to the guides and the reference were compared with the changelog. The code was read only in places, so a change that no document mentions may have been missed.

Four small things that the documents of e5fc271fd describe have changed without a line.

- A gateway takes a tenth publisher ID once a shared group joins under one of its groups' names.
- A kafkajs send without keys, in a topic of one partition, that has an earlier send's numbers now gets `NOT_ENOUGH_REPLICAS` in place of `OUT_OF_ORDER_SEQUENCE_NUMBER`.
- `disk_flush_waiting_seconds` now also gives the age of the disk's probe. The line on hung disks names neither that nor the sync in every second.
- From level 3 a checkpoint is due after 1 MiB in place of 256 MiB. The changelog gives only the benefit for a new limit by size.

Four lines say more than is true.

- "An aiokafka producer finds a standby that was down when it started" is just the case that GW-1101 leaves open.
- "`sign` has you name a member whose account nothing proves" is out of date, since `sign` now asks for `--earlier` or `--without-earlier`.
- "A kafkajs consumer no longer stops when its gateway is replaced" leaves out the case that GW-402 lists.
- "A Java producer without idempotence keeps its order through a stall" leaves out GW-701.

## What remains, and is not among the known issues

The changed pages of bugs were searched for words that mark a remainder, and about thirty were read in full. `docs/known-issues.md` lacks the following.

- After `--without-earlier`, readers can be served what an earlier recovery gave up (CORE-804), and thieves of retired keys can misstate it (KB-6). The guide has the first. The threat model has dropped its words on the second.
- Batches that are under way as a stall ends can still use up their tries (GW-1201).
- A lying home can still pass an older process's slices on, and so keep its successor waiting (KC-21).
- KB-15 and KB-16 are only in the README, and KB-14 is described without its ID.
- The case of CONN-1001 above is on no list, and is not yet shown by a run.

The limits of KB-11 and of rot in a journal's last frame are not on that page either, but the threat model and the reference on storage have them.

The README lacks CONN-1116 and OPS-1301, which the known issues have. With them, 63 bugs are open and 60 have a test, where it says 61 and 58.
