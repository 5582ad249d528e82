# Reading the list of sources, the readers' table and the lost growth

A model that had not written the code compared c92fc8c7e with c99def22f, and looked for losses, wrong answers and unnoticed changes.

**What was run.** One new test on four real nodes, `aBackupOfALostBranchMendsNoDamage`, which failed as predicted. All else is by reading. Of the mends, those of the client were compiled, those of the node were not, and none was tested by the reader.
All seven were then merged. The new test passes with its mend, and the other six have no test of their own.

## Found

| | What happens | Evidence | Mend |
|---|---|---|---|
| 1 | `supply --from` calls a damaged supply whole, if the backup has a longer branch that an earlier recovery gave up. `Supply.count` compares heights alone, and `suppliedAfter` bridges with any branch. | Run. Without the backup it fails as incomplete. With it, it exits 0. | Count by partition and recovery, and bridge with nothing that the folder's own recovery gave up. |
| 2 | `rescue --from` takes a folder of another group. The plan keeps nothing of those partitions, so it writes all their messages as lost. | Read | Refuse such a folder. |
| 3 | A client drops a growth that was kept, if the checkpoint that proves it may be lost and the copy of the log in hand ends before the growth. Keys then go by the old count until it has found the growth again. Subscribers miss no partition. | Read | Drop it only by a copy that has reached the recovery's base. |
| 4 | After a recovery, `StartFinder` asks whether a partition is empty before it finds the end, and no longer afterwards. A reader that has lost its position skips a message that comes between the two. | Read | Ask again afterwards. |
| 5 | A folder that was set aside under too low a number is left out without a word, and the supply counts as whole. | Read | Say that it is left out. |
| 6 | The guide says to delete the old folder, but to rescue only if the plan has a `LOSS`. A folder that the plan did without can hold lost messages that no `LOSS` shows. | Read | Keep it until `rescue` has run. |
| 7 | Step 1 names `--from` only for a backup, where the old guide also named the old folder. Since all now supply at once, the refusal of `sign` that asks for it is never seen, and an empty supply satisfies it. | Read | Name the older folder too. |

## Not mended

- One old folder that cannot be opened fails all of `rescue`, until it is renamed.
- A folder that was moved by hand, as on a mount point, does not count as set aside. So `supply` takes the store's lost branch into the empty folder, unless it too is given `--without-cold`.
- Two branches within one recovery, as after whole machines were rolled back, are still compared by height.
- Suspected: if a restored folder is set aside and the report leaves cold history out, nobody supplies the store's segments beyond a gap.

The first refuses aloud, and the second puts the node on a lost branch, which it reports. The third takes more faults than the exchange bears. The last was never shown.

One more was mended later. `rescue` took keys from the longest governance log, which lacks a lost topic once the node has run on, so its messages stayed sealed. It now takes the log that reaches furthest before the loss. `FoldersMovedAsideTest` failed without that.

## No fault found

`ResumeRules` gives each reader the same remedy as before, but for the differences that [its page](../rooms-and-one-table.md) lists. `TableChanges` and `ConsumersNote` read and write the same bytes.
`ConsoleFixture`, `FoldersMovedAsideTest` and `ReferencePagesTest` are as strict as before. `RecoveryFromARottenDiskTest` has dropped only advice that no longer exists.
But no test in those two recovery classes depends on what `--from` reads, since other members supply the same there.

`SimulatedStorage.isExplained` excuses more than before, and only at a kept height of which the last plan gave up a certificate. It does not ask whether this node held that certificate. A mixed run then demands the repair.
