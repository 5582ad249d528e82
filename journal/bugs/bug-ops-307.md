# OPS-307: a supplied folder lost its last acknowledged batch, and nothing showed it

**Found by** a model that had not written the code, on real processes with four members.

**How it showed.** The nodes crashed under load. One whole folder survived, and was named with `--from`. Its last acknowledged batch had a lock, but no certificate yet. `sign` printed no `LOSS`, and a new message took the offset of one whose receipt verifies.

**Cause.** A folder was read in two ways. A report stated its head, its lock and its last placement. A supply had only certified ranges, so locks never left a folder that had not reported. This is also the root of [OPS-304](a-supply-above-a-fallen-floor.md) and [OPS-305](bug-ops-305.md).

**Fix.** `StoppedReplica.claims` is the one reader. `supply` calls it on every source, and writes what its member's report does not already state as `UnreportedFacts`. The planner takes those claims as it takes a report's. They differ only in what depends on a node running from the folder: they make no floor, and a lost branch in them makes nobody start afresh. `enact` takes a base's lock from there too.

| Option | Why not |
|---|---|
| Add the lock to the supply's ends | The loss is shown, and still happens. |
| Sign a whole report for each old folder | Whoever passes the files on could put it in the place of the member's true report. |
| Write the new part only from level 5 | A recovery of an exchange at level 4 would go on losing messages. |
| **The claims alone, at any level, as the file's last part** | Chosen. The previous release reads all that comes before it, and then takes the file for unsigned. A supply from the folder that has reported has no such part. |

**Two leads had the same root,** and are mended with it.

- An old folder that could not be opened showed neither a `PROBLEM` nor a `LOSS`. The supply now says so, and its member must be named.
- Batches for which only retired keys vouch made `sign` refuse if a report claimed them, and were dropped in silence from `--from`. Their member must now be named in both cases.

A third case came up on reading the fix. A member that set its folder aside and then reported from a backup owed no supply, so nothing asked for that folder. Its report now says that it needs one.

**The trap.** An old folder can hold a branch that an earlier recovery gave up. Its lock ranks below all that was certified since, as it does in a report, and the claims of a topic that such a recovery lost are left out like its batches.

**A wrong guess** was that a lock needs only its own folder's last range. A member's folders share one chain in the planner, so a newer backup may have led past that head already. A lock now counts once any supplied certificate leads to it.

**Test.** `FoldersHandedInTest#aSuppliedFoldersLastBatchIsKeptAlthoughItHasOnlyALock`, and `#howeverTheFoldersOfACrashAreDealtOutThePlanKeepsTheirHighestLocks`, which deals seeded folders out among reports, `--from` and fresh starts. `#aLockOnABranchThatAnEarlierRecoveryGaveUpDoesNotComeBack` has the trap.

**Cost.** A supply grows by about a report for each old folder, and takes 30 of them at most. The previous release cannot sign a plan that rests on the new part. To stay within the size that `CoreWallTest` allows, `ScarceHistory` has moved to the module of cold history.

**A correction.** A second reader found that `ScarceHistory` does more than foretell halts. It also gives `sign` one kind of `LOSS` line, so a bug in it could hide a loss from the signers. No plan's content rests on it.
It was moved to keep `CoreWallTest` within its limit, so that count now understates what an auditor of recoveries must read.
