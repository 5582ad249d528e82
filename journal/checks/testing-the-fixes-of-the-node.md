# Trying to break the fixes of levels, permits, stores and status

A model that had written none of these fixes did this. All runs were on b3ef4ba81, with four members on one crowded machine, and each ran once unless it says otherwise.
No later commit was run. That leaves out 12584bb0d, f5179c93c, 766f8798c, 2464e0162, 9ec7c1316, 56b2cd86e and 5b8692154, which change disks, trims and recovery.

## Finds

**OPS-501, medium, a regression of NEW-STATUS-1's fix.** Under load, `tally status` says that a node with a hung disk votes, and the restart that the guide then allows halts publishing.
It showed in 2 of 2 runs. The control passed, and so did e5fc271fd. A first version of the script had no load and two hung disks: both releases then showed those nodes as voting, though they said `HALTED`.

## Runs

| ID | What was run | Outcome |
|---|---|---|
| Level 3 | A rolling upgrade from e5fc271fd with cold folders, two old publishers (60 messages a second in all) and an old subscriber. One node went back to the old release and forward again, and one was wiped while releases were mixed. Then came the vote, a restore of a level-2 backup and a kill of all nodes. | It held: 5,675 of 5,675 messages were read, each once. The old node refused the folder after the vote. Old apps failed or waited, and named the level. No old gateway was tried. |
| Level 3, b3ef4ba81, KB-3 | A recovery by e5fc271fd was recorded, signed again and enacted again by the new release. After the vote all machines were lost, and were recovered from two level-2 backups, two empty folders and MinIO. | It held: 720 of 720 messages, at level 3. |
| KB-9 | Its script. | It held. Many small leaps were not tried, and have a marked test. |
| KB-1 | Its script. Also a founding by the guide's commands, with `--check` and `doctor` first, a first start on a taken port, a kill as the permit went, and one missing permit. Then `keys node` again, a replaced machine, a replaced member, an added group, and the loss of all that group's folders and marks. | It held. The wiped group halted and refused a publish. `tally dev` founded exchanges in the stores' scripts. The service, the containers and folders of level 1 were not tried. |
| OPS-304 | Two running nodes moved to new ports with the same keys. In another run two stopped ones did, and started with their old roster files. | It held, and `roster status` awaited the stopped ones. |
| NEW-STATUS-1 | Hung disks, with and without load. | OPS-501. The original case, of seven members, was not run. |
| STORE-202, 203, 204, 209, 210, SPEC-9, OPS-204, 205, 208, 209 | Their scripts, without the controls. | All held. |
| STORE-212 | Its script. | Unjudged, with "nothing was listed". Its stand-in's listing lacks `IsTruncated`, which the node now demands. |
| STORE-205, 206, 211 | Not tried. The change was read. | |

## Are the changed tests as strict as before?

These verdicts are from reading the diff up to b3ef4ba81. No test was run. The tests of saved positions were left out.

| Test | Verdict |
|---|---|
| CoreWallTest | **Eased.** Its budget of lines rose from 14,130 to 14,300, and later to 14,500. It is no fault test. |
| GovernanceTest | **Narrower.** The bound and the bytes are the same, but the 16 apps now wait for the decision and use only their own node. The new `RateQuotasTest.theOtherMembersNodesShareOneBurst` covers other nodes, in memory only. This test no longer covers apps at several nodes, or a node that has yet to hear the limit. That is a change of workload, and it is not as strict by itself. |
| RollbackMarkTest, HaltedGroupTest | They no longer demand that a node without its mark goes on voting. That was KB-1 itself, and `RollbackMarkTest` now demands the opposite. Both have new cases, and are stricter about safety. |
| MadeUpRecoveryOnProcessesTest | As strict. It puts the true mark back in place of deleting it. |
| BackupWithColdHistoryTest | Stricter: what followed the backup must be kept too. One case now loses the stores' segments, so that it still tests the lock alone. |
| ColdFolderTest | As strict. Its exact list has two new objects. The case of an outage moved to `ReportDuringAnOutageTest`, with the same demands. |
| TestApp | As strict about proofs, with the same deadline. It now also sends again when its node says that it is catching up, so its users no longer fail if a node steps down. |
| LeaderHealthTest | Stricter. It expects six voters where it had five, which is right since one of seven is lost, and it names each. Its mark is gone. |
| RecoverCommandTest | As strict. It adds the wait that the guide demands. |
| DocumentsTest | **Eased.** The limit of 8,000 on the README now leaves out the known issues, and counts characters in place of bytes. It is no fault test. |
| The simulator's `PublisherApp`, `RandomSecrets`, `SecretsAudit` | Stricter, as `NO_KEY` is no longer excused. The restart that went with that excuse is gone, so seeds run differently. |
| `Simulation`, FullDisksTest, MirrorRun, PreflightTest, OldFilesTest | Stricter. |
| `SimulatedMachine`, `RecoveryAttempt`, `SimulatedBucket`, `ColdNode`, `FaultyObjects` | As strict. They follow the product's interfaces. |
| `rig.js` | It patches kafkajs so that a send waits for the broker's API versions. The assertions are the same, but **the client is no longer unchanged**. Its stated reason was not checked. |
| UpgradeFromLevelOneTest, RollingUpgradeTest, UnknownLevelTest, LocalIdentityTest, FolderFormatTest | As strict, one level higher. |
| LogSummaryTest | Its old cases now run at level 3, and only one new case runs at level 2, whose rules upgraded exchanges still use. **That is less cover for level 2.** By reading, those rules are unchanged. |
| All others | They only add cases or assertions, or follow a new name or the corrected advice on the heap. |

The diff from there to 416cb3726 was read only for `broker/`. It eases nothing there but CoreWallTest.

## Leads, all from reading

- A store that fails requests at random, or for some keys only, can have a sound object called damaged. `recover report` then passes over that segment with a note, where an outage would stop it.
- `tally node --check` and `tally doctor` say nothing of a missing permit (this was seen). Founders learn of it only after a start, and must then delete their folders and marks.
- An exchange of level 2 that recovers with an empty governance log would reach level 3 without a vote.
