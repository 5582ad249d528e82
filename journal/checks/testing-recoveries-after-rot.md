# The operator's tools, tested from 44449001f to 5a2c070e0

A model that had not written them tested the tools.
All runs used real processes, with four members unless seven are named, and folders as cold stores.

## Finds

| ID | What happens | Shown | Control |
|---|---|---|---|
| OPS-1003 | One rotten bit in the only holder's journal makes `recover report` erase all later messages, and the plan shows no loss. | Twice by its script | Passed |
| OPS-1009 | The same loss, from one rotten bit in the newest state file: 4,075 and 4,374 of 7,000 messages. | Twice | Cut off by the tester's time limit, with no verdict. It had supplied 703 MB. |
| OPS-1002 | A recovery loses a group's position and keeps its backlog, which the group then skips in silence. It has the cause of CONN-1002. | Once from cold stores, and once from another group's backups | Passed with cold stores, and not run with backups |
| OPS-1001 | With a dead link between members, `/ready` and `status` let another stop, and publishing halts. | Once with four members, and once with seven | Passed with four |
| OPS-1008 | `lag` and its metric say 0 for a Kafka group whose backlog is where it has yet to commit. | By hand, and once by its script | Passed |
| OPS-1007 | At level 3, the previous release's `subscribe --idle` prints nothing and exits 0. | By hand, and by its script | Passed |
| OPS-1005 | At level 2, `revoke --replaced` fails with a false reason. | By hand, and once by its script | Passed |
| OPS-1004 | `doctor` and `node --check` pass a folder without its stamp. | Once by the final script. Two earlier runs showed only the refused start. | Passed |
| OPS-1006 | A node of level 1 that has rotated its key refuses the upgrade until its operator steps in. | By hand on two nodes, and once by its script | Passed |

## What held

- **From e5fc271fd, under load, with two groups and cold stores.** While the releases were mixed, an old and a new member were wiped, an old and a new one rotated their keys, a third group was added, and the topic grew.
  Level 3 was voted in by a quorum. The old member's nodes stopped with the reason, and went on once upgraded. All 75,007 messages were logged once and in order, and neither the Kafka group nor the native one missed any.
  Exports and a receipt from before the changes of keys verified, and so did the folders of all three groups.
- **A recovery of all three groups of that exchange,** after all machines were lost, kept all 75,007. The added group had neither a store nor a backup, so it began again empty, with no `LOSS`, as the guide says.
- **From fd4d0370,** after a recovery and two changes of keys, with 21 idempotent producers. A gateway of e5fc271fd and a new one shared a cluster, and were killed six times in turn, twice after a freeze. Old and new subscribers shared a group.
  Level 3 and a wiped node followed. All 194,691 messages were logged once and in order, 183,848 acknowledgements had no wrong offset, and no group missed a message. The Kafka group read 273 again, none from before a confirmed commit.
- **A recovery that lost the vote for level 3** came up at level 2, and a second vote worked.
- **Full disks.** Two changes of keys were enacted with one and then all disks under their reserve, and `roster status` rightly awaited the node that was behind. With 5 MB free, `report` and `supply` worked. A restored member's `enact` failed aloud, and worked once there was room. All 5,100 messages were kept.
- **A rotten newest state file** at the only holder cost a recovery none of 300 MB, since the journal still reached back to the older one. With more data it is OPS-1009.

## Fixes that were tried

- **OPS-705 (f497e6e92).** At level 3, neither the old publisher's message nor the old gateway's was logged. The old reader's part is OPS-1007.
- **`recover rescue` (0702def2b).** It wrote all 600 lost messages once, those of a lost topic too, from an absent member's own folder, and from its backup and store. It also did so after the members had gone back two epochs. Damaged blocks and encrypted topics were not tried.

## Runs that failed for the harness's sake

- The first try of the recovery of three groups left out `supply`, and `sign` rightly refused.
- The first control of OPS-1004 failed, because the script stopped all nodes, and `doctor` then exits 1 anyway. It now stops one.

## Leads

- By the code, a plain start before the report cuts the journal as in OPS-1003 too.
- `VOTES` is `yes` for a node with a full disk, so the guide's test for a rolling restart passes with no member to spare.
- The guide asks for `recover rescue` only if the plan has a `LOSS`. A plan that did without a member showed none, although that member held 600 lost messages.
- By the code, `rescue` writes only one branch where a store holds two lost ones at the same heights.
- A newcomer's `credential list` calls a credential valid whose name its predecessor has revoked, although it can neither publish nor save.
- The subscriber of fd4d0370 printed nothing in its 12 s before the upgrade. The cause is not known, so that run does not show that a native position of level 1 is carried over.
- Liars, buckets, Prometheus and Kafka's Java client were not tried, and seven members only for OPS-1001.
