# The operator's tools, tested at 7e97db113

All runs used real processes, four members and folders as cold stores. No confirmed message was lost, doubled or reordered. `answers.md` has the tables of answers.

## Finds

| ID | What happens | Shown | Control |
|---|---|---|---|
| OPS-702 | A newcomer is charged for the leaver's messages, and cannot publish. | Twice by its script | Passed |
| OPS-701 | A store that is away is called damaged history and a damaged disk. | By hand, and once by its script | Not run, but the folder was sound once the store was back |
| OPS-705 | After level 3, an old publisher's message is logged and never acknowledged. | Twice by hand, and once by its script | Passed only in an earlier form |
| OPS-703 | Lists and `proposal verify` exit 0 over old decisions. | By hand, and once by its script | Passed |
| OPS-704 | `CONDUCT` is `ok` with no witness. | By hand, and once by its script | Passed |

## Upgrades and recovery

- **From e5fc271fd, under load.** The nodes were upgraded one at a time, and one went back and forth. An old and a new gateway shared a cluster, and were killed in turn. Old and new publishers ran together, old and new subscribers shared a group, and a lone group changed its release three times. The topic grew twice, and level 3 was voted in. Against the guide's order, the proposal was opened before the nodes were upgraded.
  All 178,709 messages were logged once and in order, 111,300 Kafka acknowledgements had no wrong offset, and neither native group missed one. The Kafka consumer of this run never subscribed, by a mistake of the harness, so it shows nothing.
- **A recovery across the upgrade.** All machines of that exchange were then lost. The members recovered from their backups of level 2 and their stores. It came up at level 3, with all 178,709 messages and both groups' positions.
- **From fd4d0370,** with Kafka clients running throughout, then with a gateway of e5fc271fd beside a new one, and then to level 3. All 17,884 messages were logged once and in order, the audit passed, and an old receipt verified. Neither the Kafka group nor the native one missed a message or went back before a confirmed save. A `topic grow` was refused with a pointer to `propose partitions`, so this run had no growth.

## Other runs

- A suspicion that one member alone serves nothing after a change of keys did not hold: it served 20 of 20.
- The first script for OPS-701 was cut off at 70 s, with no verdict. Its setup was then changed to that of OPS-403.
- The first script for OPS-705 did not show the bug, because it founded the exchange at level 3. It takes an upgraded one.
- The harness crashed once between two runs, by its own mistake.

## Leads

- In the upgrade from fd4d0370, a librdkafka consumer got nothing for at least 28 s across the outage and two takeovers, until its commit failed with `_WAIT_COORD`. It then caught up. The cause may be the client's.
- After a member was replaced and two were frozen, `receipt` failed and the audit called the two live nodes "catching up".
- `RELEASE` is the same for e5fc271fd and this commit, so U10 holds only through `LEVEL`.
- `status --summary` counts a node as well while it is not ready for want of its store.
- A node in group 1 is ready, and no metric behind an alert changes, while group 0 is down. If only its link to the parent were cut, it would miss revocations with no alert.
- The final error of a level 1 client at new nodes blamed the members. Its other lines were filtered by the harness, so U8's wording was not checked.
- A newcomer may also inherit the leaver's allowance for registers and its apps' usage of caps.
- Seven members, liars, buckets, added groups and a recovery with a loss were not tried.
