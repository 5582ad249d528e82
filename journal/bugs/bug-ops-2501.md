# OPS-2501: `sign` passed over a supply that was cut short on its way

**Found by** a model that read the fix of [OPS-307](bug-ops-307.md) and had not written it.

**How it showed.** A member reported from a restored backup, and supplied a newer folder with `--from`. If its file arrived cut short or damaged, `sign` showed neither a `PROBLEM` nor a `LOSS`, and gave up what only that folder held.

**Cause.** What was wrong with a supply was shown only where a report claimed more than the plan kept, or owed a supply. No report claims what an old folder holds.

**Fix.** A reporter's supply that is not as its node signed it for this recovery is a problem of that member, who must supply again or be named. Bytes after its signature count as damage too, which the first form of this fix had missed. Its valid batches still count. A plan that a quorum has signed is not held up.

| Option | Why not |
|---|---|
| Ask every member for a supply | It would also notice a file that is missing altogether. But it adds a round to every recovery, and the guide already has each member supply. |

The same reading found that `--from` passed over a folder that had been set aside within the one that it names. That is read now (`#aFolderThatWasSetAsideWithinABackupIsReadToo`).

**Test.** `FoldersHandedInTest#aSupplyThatIsCutShortOnItsWayIsAProblemOfItsMember`.

**Cost.** A liar can make the others name it with a bad supply, as it can with a bad report.
