# Reading cold history

A reader who had not written it went through [the late fix for backups](../bugs/backup-older-than-cold-history.md), the start from a checkpoint, and all that lets data leave a disk or a store.
The aim was to lose or alter a message with two members, their retired keys, and any object store. No way was found to alter one, or to lose one without a recovery. None of this was in a release.

## What was wrong

Each of the first seven has a test in `BackupWithColdHistoryTest`, which failed before the fix. All take a recovery from backups whose stores have been trimmed since.

| | Case | What happened |
|---|---|---|
| 1 | A lone backup ends at the trim point, and holds a lock above it | The plan lost an acknowledged message that had not expired. |
| 2 | A node key has changed since the backups | There was no plan under the new roster. Under the old one, no trimmed partition could prove its start. |
| 3 | Two restored nodes only follow the recovery, and two others fail before its first checkpoint | No checkpoint was certified, and leaders changed without end. |
| 4 | Some backups have expired whole, beside a later one that has not | Those nodes told readers that their copy was damaged. |
| 5 | **Three backups have expired whole** | They are the floor, so `sign` asks nobody to supply, and only `supply` knew of the stored trim point. The empty nodes never caught up. The simulator had hidden it by always supplying. |
| 6 | **Several node keys had changed before the backups** | Once a folder's start had moved, its only anchor was the lost checkpoint. Nobody took its older certificates, and the whole group stayed halted. It shows only in a log that is longer than one range. |
| 7 | All backups end exactly at the trim point | No node moved its start, and each kept a hole that nobody could fill. |
| 8 | A folder of a branch that a recovery gave up is restored and run | It deleted the true log's segments below its own trim point. That cost one member's copy. `ColdFolderTest` has the test. |

The first four were the limits that the fix had named. The fifth is the usual state of a topic whose retention is shorter than the backups' age.

## The fixes

**The root of 1, 4, 5 and 7** was that a report described the folder as it had been backed up, while `supply` and `enact` each patched over the difference. Now `report` first brings the folder up to its store (`BackupUpdate`).
It is then the folder of a node that has jumped, which a recovery has always had to handle. `supply` and `enact` do the same, in case the store was down before. `StoppedReplica` knows nothing of cold history again.

- For 2, each node keeps the governance log in its store as far as the last change, and does so before it stores a trim point of that epoch. `report` takes only what the hashes link to the change in the operator's roster.
  To let the old roster accept a start without its proof would let a liar skip messages. To hold deletions back after a change would keep expired data, and only move the window.
- For 3, a running node takes a peer's trim point in place of a repair. It goes no further than its own sealed trim point.
  The first version only asked that there be one, so a liar with a later lost checkpoint could have had it drop batches that it still held. A review found that.
- For 6, an anchor is the log's own latest checkpoint, and no longer the proof of its trim point. That also closes part of what [NEW-CORE-16](../bugs/bug-new-core-16.md) had left.
- For 8, a node deletes nothing while it knows its head to be lost, and no segment of a recovery that it has not heard of.

*First plan:* to teach the planner that a range which begins at a head supplies it, and `enact` to move the start after its import. That would have mended 1, 4 and 7 inside the safety core, and left 5.

## The simulator's allowance

`RetentionAudit` had been changed to pass any trim to a point where q − f honest nodes had ever jumped. The protocol does allow a lost trim to be repeated, but that was wider than the protocol in two ways.
It did not ask whether that trim point had ever passed the audit, so a forged one would have been excused. And it counted nodes whose disks had been replaced since, as most are before a recovery.
It now asks for both, and otherwise judges as before. It also passes a repeat that drops only further checkpoints, as the audit always has for a trim that was not lost.

## What held

- A store cannot alter, swap or rename an object, since the seal covers the key. An old object in place of a newer one is an earlier resume point or trim point, which only costs fetching.
- A resume point needs a certified checkpoint that states it, under the same rules for retired keys and recoveries as any fetched range. A liar can only have it discarded, with a certified range of a lost branch.
- A batch leaves the disk only after a read-back that hashes it, from a segment whose last hash is the disk's own. Liars' times can make it leave sooner, but not unread.
- A segment is deleted only below the synced, certified trim point. A listing that lies can hide objects, which are then refilled, or name false ones, which the scrub finds.
- A repair cannot replace what is readable, and during an outage nothing counts as missing.

## What remains

- After three changes of a group's node keys, only retired keys may vouch for a backup. Members without cold history can go back to its roster. With it they lose what was trimmed since, as in 2. It takes the loss of all seven disks, and no backup after the changes.
- Members' stores are trimmed at different times. After a recovery only those with the earliest start can serve a subscriber from the beginning, until the log is trimmed again. That is NEW-CORE-16's remainder.
- A full store deletes nothing, because it cannot take the trim point. To delete all the same would spoil every backup, so it waits for its operator, with an alert.
- Not run: after two recoveries, of which the second undoes the first, a block whose view thieves of five retired keys had named could pass for a resumed node's own. Its anchor would fail, so readers would refuse it and go elsewhere.
