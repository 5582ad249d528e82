# The operator's tools, tested at a7631cffa

All runs used real processes, with four members unless seven are named, and folders as cold stores.

## Finds

| ID | What happens | Runs that showed it | Control |
|---|---|---|---|
| OPS-401 | A recovery loses a topic that all stores hold, if it was trimmed before its first upload. | 3 of 3, one with seven members and `LATE=1` | Passed. That of `LATE=1` was not run. |
| OPS-402 | Restored backups without marks give acknowledged offsets away. | 3 of 3 in the first way, and 2 of 2 in the second, each once with seven | Both passed. |
| OPS-403 | A node with an empty store is ready and silent. | 2 of 2 that reached a verdict, the second on b1c1a779b | Passed. |
| OPS-404 | A recovery does not join stores that lack different segments. | 2 of 2, one with seven | Passed. |
| OPS-405 | Without a good inventory a recovery passes over topics in silence. | 3 of 3, one with stores of e5fc271fd | Passed. |
| OPS-406 | `subscribe --idle` never ends while nobody serves a partition. | 2 of 2 | Passed, and so did e5fc271fd. |
| OPS-407 | After one change of keys, a recovery with the old roster ignores the stored governance log. | 2 of 2, one with seven | Passed. |
| OPS-408 | A trim makes a node forget a hole, and it is ready without its history. | 2 of 2, and once in a longer run | See its page. |

One run each of OPS-401, OPS-402, OPS-405, OPS-406 and OPS-408 was on 299dee582. In the first run of OPS-403 all nodes were ready too, but the reader never ended, which is OPS-406.

## The newest changes

- **KB-3 held in the plain cases, and broke in four** (OPS-401, 404, 405 and 407). Nothing was lost in recoveries from empty folders, from a mix of backups and empty folders after a change of a node key and an authority key, in a second recovery after that, of group 1 alone, and of both groups. A revocation made after the backups was kept.
- **KB-1 held for ordinary backups without marks,** and for one restored node beside its mark. It broke as OPS-402. Both ways of that script pass on b1c1a779b.
- **STORE-208 held for a topic that is not being trimmed,** also under load and with kills while the node fetched. It broke as OPS-408, and OPS-403 is its sibling.
- **SAFE-201 showed no fault.** Each member in turn was wiped beside its store under load, while another was frozen for 3 s. Every member then served all 28,735 messages once and in order. The run had no liar, so it did not reach the rival of a base, and it did not count the resumes. Reading the change found nothing.
- **CORE-202 held.** After 100 changes of authority keys, an app logged 600 forged recoveries that named a quorum and the number 1. The members then made and recorded the true recovery 1. A publish took at most 1.6 s, `proposal verify` 3.4 s, and a restart 4 to 10 s, against 5 s before. `recover list` showed no forgery.
- **CI-201 held.** With seven members, 14.6 s' worth of a member's rate took 12.4 to 14.2 s through its own node, and 14.6 to 15.4 s with that node stopped, in messages of 1, 100 and 500 kB. All 6,072 were logged. That was one app at a time, so it shows that the fix starves no lone app, and does not try many apps' bursts at once.

## Upgrades, backups and stores

- **From e5fc271fd,** the members upgraded one at a time, one went back and forth, and the gateway followed. All 20,116 native and 19,976 Kafka messages were logged once, and both kinds of group went on rightly. All audits passed, and a later recovery from the stores alone kept everything.
- **From fd4d0370,** by the guide's steps and with Kafka clients running throughout, the same held for 8,032 and 10,336 messages. It held again from fd4d0370 to b1c1a779b.
- Two stores filled up under load, and one of their nodes was killed meanwhile. `doctor` named the problem, and the stores caught up once they had room. All members then recovered 410 MB from one of those stores alone, through a disk that was short of space. Nothing was lost, and all audits passed.
- A store that was rolled back under load was refilled, with `auditSeconds` at 10, and a restored backup rejoined. The last audit of that run failed, which is OPS-408.

## Runs that failed for the harness's sake

Two runs lost a port to another program. One run with full stores gave a node a disk below its reserve. One control of OPS-408 was cut off by the tester's own time limit.

## Leads

- A snapshot of a whole machine has its mark, so `report` only notes an outage of the store, where the guide says that it refuses.
- `extend` says nothing of a gap if the partition's last segment is older than the last recovery.
- A store of e5fc271fd that holds a lost branch has no inventory to say so, and a backup from before that recovery would take the branch.
- `StartKeeper` and `InventoryKeeper` write the same objects of the governance log from two threads, which could break their chain until the next round.
- A node that cannot write its mark says "No data was changed" after it has opened, and perhaps upgraded, a folder of level 1.
- CORE-202 and SAFE-201 have no page of their own name in `journal/bugs`.
- No bucket and no lying node was tried.
