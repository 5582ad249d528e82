# KN-17: whole cold history was called damaged after a recovery

**Found by** [seed 9300246](../checks/sweeps-with-seats-and-mirrors.md) of the simulator.

**How it showed.** A node that had not reported held kept batches under a certificate that the plan gave up. It rightly would not serve them, and fetched others within a second. But it logged that its cold history and its disk were damaged, and raised both counters behind the alerts.

**Cause.** `ColdLog` answered alike for a rotten segment, a missing one, and one whose certificate is given up.

**Fix.** `ColdLog.lacksOnlyACertificate` tells them apart by the signed bases: the height is kept, and every segment that holds it has a whole directory and a certificate that is given up. The node then fetches the batches as before, says why, and counts no fault and no damaged read. It is still not ready until it has them. The test found the same false alarm where a segment is read back before its batches leave the disk, and that is mended too.

| Option | Why not |
|---|---|
| Count no segment of an earlier recovery as damage | A lost branch at the same heights would hide that the true segment has been deleted. |
| Serve the batches under the old certificate | Clients refuse it. |

**Test.** `ColdFolderTest#wholeSegmentsWhoseCertificatesARecoveryGaveUpAreAskedForAnewAndNotCalledDamaged`. It then deletes those segments, and demands the alarm.

**Cost.** One listing, and the directories of its segments, for each read that has failed below a recovery's base.
