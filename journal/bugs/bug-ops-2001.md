# OPS-2001: `recover sign` could give up every log in silence

**Found by** a model that [tested holes in history](../checks/testing-holes-in-history.md) and had not written the code.

**How it showed.** Members followed the advice of `sign`, and reported again from empty folders. They left out the supply from their old ones. `sign --check` then exited 0, with no partitions and no `LOSS`. Only a bold sentence in the guide stood against that.

**Cause.** `sign` asked for a supply only where a report proved batches. An empty report proves nothing, and says nothing of a folder that was moved aside.

**Fix.** `sign` refuses until each such member has supplied, or is named with `--without`. No member can name itself. A plan that a quorum has signed already is not judged again, so old recovery folders can still be signed anew.

The first version looked only for a report without claims, and for any signed supply. Reading it against the guide's own steps showed two ways past it.

- **With cold history an empty folder is not empty.** `report` first takes what the store holds, so it claims all but the newest messages. From level 4 a report says so, in `restsOnColdHistory`. A restored backup says the same, since a repeated report can no longer tell the two apart.
- **An earlier supply counted.** One that was made while the reports were full holds no batch, and has the same number. From level 4 a supply names the report for which it was made.

Before level 4 the other members may run a release that cannot read either field. The first fix therefore left both ways open there, and in any folder whose own governance log lacked the vote. They are now closed without a new format.

- A report is believed not to rest on cold history only if it claims a certified batch of level 4. Every other one owes a supply, which the old release can make.
- `report` refuses an empty or restored folder if its member's supply for that number lies in the recovery's folder and names no report. The members go on with a higher number, for which no earlier supply is signed.

An operator who reports with the old release, or takes its own supply out of the folder, gets past the second rule.

| Option | Why not |
|---|---|
| A supply from every member, at level 4 too | It adds a round to every recovery, and an earlier supply would still count. |
| Write both fields at every level | The old release would call an honest report invalid, and advise `--without`. |
| Let `report` delete its member's earlier supply | The other members have their own copies. If the old disk has failed since, that file is the only copy. |
| Tell an earlier supply by its lack of unreported ends | A store with a hole gives it such ends too, and that is the very case. |
| Let an empty folder leave cold history to its supply | The supplies would have to hold all of it. |

**Cost and limits.** The limit of `CoreWallTest` rose by 11 lines. A member that has really lost its disk runs one more command. One that supplies from its empty folder although it has an old one still loses what only that holds. No file can show that such a folder exists, so the refusal tells it which to use.

**Tests.** `FoldersMovedAsideTest` and `FoldersMovedAsideAtLevelThreeTest`.
