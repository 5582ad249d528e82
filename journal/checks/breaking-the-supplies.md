# Breaking the fixes of recovery, of the levels and of guests

A model that had written none of the code read these commits, and tried them on real processes with four members: "Keep all that any folder or store holds in a recovery" with its follow-ups, "Open format level 5", "Stop running level 3", and "Keep a guest's numbers at a renewal, and revive no forbidden guest". It had 45 minutes. Unless this page says otherwise, the runs were of commit 4ddbb000e, and each was made once.

## Finds

**OPS-2501: `sign` passed over a supply that was damaged on its way, and acknowledged messages were lost unseen (P1).** All members restored old backups and reported. One also supplied a newer folder with `--from`, and its file arrived cut short. All four signers exited 0, with no `PROBLEM` and no `LOSS`, and 10 of 20 acknowledged messages were gone. Only `enact` named the file, and it enacted all the same. That happened in three runs of three, one of them on da2d9efc7. With the whole file all 20 were kept, in two runs of two. The cause is that a bad supply was shown only if a report claimed more than the plan kept, and no report claims what an old folder holds.

The commit "Refuse to sign past a supply that was damaged on its way" fixes it. On a build with that commit, the same script saw `sign` refuse and name the file. With the whole file, all four signed and enacted, but my time limit ended that run on a heavily loaded machine before it read the log. The same limit ended a rerun of the two recoveries below, so neither has a verdict on that build. By reading, the first fix still took a file with bytes after its signature for sound, and dropped its locks in silence. "Take bytes after a supply's signature for damage" mends that. I read that commit, and did not run its case.

**OPS-2502: a rolling upgrade of an exchange at level 3 halts it, and nothing says why.** The guide asks such an exchange to stop together, so this takes an operator's mistake. But the guide also says that an old node is refused with the words "Upgrade the older one", and a node of 0f2f60535 is not, because it speaks level 4 too. With one new node publishing went on. With two of each it halted, since each release rejects the other's batches, and `tally status` showed `3 (ready for 5)` and no cause. With three new nodes it resumed, though the level was still shown as 3 until the fourth had moved. Nothing was lost or doubled, and nobody was blamed. The guide now warns of this, but the nodes still neither refuse it nor name the cause, so it stays open.

**`--from` left out a folder that `set-aside` had made within the named one.** This was only read. "Read the folders that were set aside within a backup" mends it, by my reading.

**The promise check's scenario `levels` could no longer pass,** since it still rolled from 073fec630. This was only read. Commit da2d9efc7 has moved it up one level, and I did not run it.

## What held

| Trial | Result |
|---|---|
| The scripts of GUEST-301, REV-313 and REV-310 | All three found the product right. |
| Two recoveries at level 4, with two nodes of 0f2f60535 and two new ones. The first gave up a longer branch. In the second all disks were lost, two members supplied only the lost branch, and one supplied both. | The later branch was kept whole, the lost one stayed lost, and `sign` printed its `LOSS`. All then upgraded and voted for level 5, and the log read the same. |
| Every member set an old backup aside and reported with `--without-cold`, while 400 of 600 messages lay only in the stores. | `supply` read the stores, every node enacted on its empty folder, and all 600 were kept once. |
| An exchange at level 3 stopped together, and one member came back on 0f2f60535. | Level 4 was logged, the old node followed, and a topic was created. |

By reading I found no recovery that used to work and is now refused for good. Each new refusal has a remedy, or lets the member name itself.

## The changed tests

These verdicts come from reading the changes. I ran none of these tests.

| Test or checker | Change | Verdict |
|---|---|---|
| `UpgradeFromLevelOneTest` | Its levels moved up, and it has a new case. | It is stricter. |
| `AgesAtTheUpgradeTest` | It expects `LOWEST_RUN` in place of level 3. | It is as strict. `UpgradeFromLevelOneTest` pins the number. |
| `FolderFormatTest`, `LocalIdentityTest`, `VacantSeatsTest`, `DecisionsTest`, `BadInputTest` with `TestApp`, `RollingUpgradeTest`, `OldFoldersTest`, `UnknownLevelTest`, `NextReleaseBuild` | Levels and versions moved up by one. | Each is as strict. |
| `LevelThreeSamplesTest`, the Kafka group | The offsets jump at the upgrade, and not at the vote. | It is as strict, since it still names every offset. |
| `LevelThreeSamplesTest`, the secret in old profiles | Only two texts changed. | The assertions are the same, but it covers less. Its topic `customs.early` is now created at level 4, so no test here has a topic that was made at level 3 after `keys secret`. This release cannot make one. |
| `GuestRightsTest`, `ColdFolderTest`, `ReceiptVectors`, `FormatHashesTest`, `OldSample` | They have new cases or samples, and one helper was extracted. | Each is stricter. |
| `FoldersHandedInTest` | Its seeded folders now span several views, and it has new cases. | It is stricter. |
| `LevelFourSamplesTest` | It calls `audit --topic` in place of `audit`. | That mends a wrong command, and it is as strict. |
| `BackupWithColdHistoryTest` | It lost the mark of the known bug OPS-1702. | It is stricter. |
| The simulator's `RecoveryAttempt` | It finds scarce history by itself. | It is as strict for honest reports. It now also counts a report that the planner refuses, which `sign` does not. |
| The history checker's `ReceiptHeader` and `ReceiptVerifier` | They read level 5 and renewals. | They are as strict for old receipts. They do not ask a renewal's batch to be of level 5. |
| The JavaScript verifier's `forged-log.ts` | The invalid level is 6 in place of 5. | It is as strict. |
| The vectors, and the hashes of level 4 | They were made again at level 5. | The vectors of level 4 live on in its samples. I did not compare every verdict in `vectors.json`. |
| The promise check's `releases.py`, `consortium.py` and `changes.py` | They moved up one level. | Each is as strict. |

## Leads

All of these were only read.

- If a member reports from a restored backup and its supply never arrives, nothing shows that it had named a newer folder.
- The simulator calls neither `RecoveryPlanner.join` nor `addUnreported`, so no simulated liar has met the planner's new paths.
- `sign` and `rescue` compare groups only if the folders are named `group-N` and lie side by side. Signers with different neighbours can get different plans.
- A renewal goes on from the office's last line for those keys. If 0f2f60535 issued a second credential that the guest never used, the renewal continues that one's empty rows, and still says that the numbers go on.
- Resizes, seven members, changes of keys, groups beyond the fourth and signing an old folder again were not run.
