# What the operator's tools answer when something does not

A model that tested the operator's tools and had not written them asked the same questions in each of several conditions, at commit 7e97db113.
The exchange had four members, two groups, folders as cold stores and one gateway, all as real processes, and no load. Topic `a` and the registers were in group 0, and topic `b` in group 1.
Each cell was tried once, and notices about leaving a member were mostly filtered out. A number is an exit code or an HTTP status, and a dash is a cell that was not tried. Wrong answers are in bold.

| Condition | What was done |
|---|---|
| Member | One member's two nodes were killed. |
| Quorum | Two members were frozen. This came after the new member. |
| Stale | One member missed messages and decisions, and then ran alone. |
| Group 1 | All nodes of group 1 were killed, and one of group 0. |
| Group 0 | All nodes of group 0 were killed. |
| Stores | All stores were moved away. Cells marked "cold" were asked after 300 MB had left the disks. |

## Commands that read

| Command | Member | Quorum | Stale | Group 1 | Group 0 | Stores |
|---|---|---|---|---|---|---|
| `status` | 0, after a test message | 1, HALTED | 1, HALTED | 1, HALTED and BEHIND. **Conduct `ok` (OPS-704)** | 1, HALTED. **Conduct `ok`** | 0, no word of the stores |
| `doctor` | 0, warnings | 1 | 1 | 1 there, 0 in group 0 | 1 there, 0 in group 1 | 1, names the store |
| `audit` | 1, names it | 1, no quorum, and calls the live ones "catching up" | 1, no quorum | 1, no answer | – | Cold: 1, **"damaged" (OPS-701)** |
| `audit --topic b` | 1, names it | 1 | 1 | 1 | 1, too few | 0 |
| `export` | 0 | – | 1, keeps the file and says why | 1 for `b`, 0 for `a` | 1 for `a`, 0 for `b` | Cold: 1, no member serves it |
| `receipt`, offset held | 0 | 1, no member showed it | 0 | 1, too few | 0 for `b` | Cold: 1, no member showed it |
| `receipt`, beyond the known end | 1, the true end | – | 1, too few, and no denial | 1, too few | 1, the true end | – |
| `anchor` | 0 | 0 | 0 | 1, no proof | 0 for `b` | Cold: 1, no proof |
| `lag` | 0, right | 1, too few | 1, too few | 1, `?` for `b` | Too few | 0, right |
| `topic describe` | 0 | 1, may be out of date | 1, may be out of date | 1 and `?` for `b` | 1, too few | 0 |
| The same, unknown name | 1, no such topic | 1, too few | 1, too few, and no denial | 1, no such topic | 1, too few | – |
| `topic list`, `credential list`, `proposal list`, `show` and `verify`, `limit list`, `recover list` | 0, right | 0, with a warning | **0 and old, with a warning (OPS-703)** | 0, right | 1, too few | 0, right |
| `roster status` and `update` | 0 | 1 | 1 | 0, in epoch 0 | 1 | 0 |
| `subscribe --idle` | 0 | 0, with a warning | 0 with a warning, 10,000 messages short | Still waiting at 45 s (OPS-406) | 0 for `b` | Cold: still waiting at 30 s, **"DAMAGED"** |

With one store away, `receipt`, `export` and `subscribe --since` went to other members and exited 0. The audit of a folder is in OPS-701.

## Commands that write

| Command | Group 1 frozen | Two members frozen |
|---|---|---|
| `topic create` | 0, and it chose group 0. With `--groups 1` it also exited 0, with no warning. | 1, not published, which was true |
| `topic grow` | 1, grown but not in force, also when repeated | 1, and nothing changed |
| `credential revoke` | 1, enacted but not in force, also when repeated | 1, and nothing changed |
| `propose retention` | 0, open | 1, and nothing changed |
| `publish` | 0, into a partition of group 0 | 1, not published, which was true |

## A node's endpoints and metrics

| Answer | Member | Quorum | Stale | The other group is down | Stores |
|---|---|---|---|---|---|
| `/health` | 200 | 200 | 200 | 200 | 200 |
| `/ready` | 503, none to spare | 503, no quorum | 503, no quorum | Unchanged | 200. After a restart 503, while `status --summary` counts the node as well. |
| `voters`, `peers_alive` | 3, right | 0, right | 0, right | Unchanged | 4, right |
| `standing`, `halted` | current, 0 | cut off, 0 | cut off, 0 | Unchanged | current, 0 |
| `partitions_abstaining` | 0 | 0 | All | 0 | 0 |
| `rebuild_batches_behind` | 0 | 0 | 0, as it hears no peer | 0 | 0 |
| `cold_failures_total`, `cold_overdue_seconds` | 0 | Unchanged | 0 | 0 | Both rise |
| `cold_faults_total` | 0 | Unchanged | 0 | 0 | 0, and 4 with an empty store |
| `disk_damaged_reads_total` | 0 | Unchanged | 0 | 0 | **Rises (OPS-701)** |
| `scrub_repaired_total`, `scrub_damage_waiting` | 0 | Unchanged | 0 | 0 | **With an empty store they rise, and `status` blames the disk (OPS-701)** |
| `shares_`, `proposals_awaiting_vote` | Kept | Kept | Old, and not zero | Kept | Kept |

In a node of group 1, none of the metrics that were compared changed while group 0 was down.

## The gateway, asked with librdkafka

| Answer | Member | Quorum | Stale | Group 1 | Group 0 | Stores, cold |
|---|---|---|---|---|---|---|
| `/health`, `/ready` | 200, 200 | 200, 503 | 200, 503 | 200, 200 | 200, 503 | 200, 200 |
| `claim_held` | 1 | 0 | 0 | 1 | 0 | 1 |
| `lag_records` | Right | No sample | No sample | No sample | No sample | Right |
| Topics and retention | Right | Right | Right | Right | Right | Right |
| Groups and commits | Right | A coordinator's error | The same | Right | A coordinator's error | Right |
| Latest offset | Right | NOT_LEADER | NOT_LEADER | NOT_LEADER for `b` | NOT_LEADER for `a` | Right |
| Earliest offset | Right | Right | Right | NOT_LEADER for `b` | NOT_LEADER for `a` | Right |
| Offset by time | Right | The client gave no offset | Right | NOT_LEADER for `b` | NOT_LEADER for `a` | NOT_LEADER on the wire |

## After a change

| Answer | A growth and a deletion | A new member | The upgrade from e5fc271fd, under load |
|---|---|---|---|
| `status` | 0 | 0, with the new name. **SHARE FULL if the leaver's was (OPS-702).** | 0. The levels were right, and it counted old clients until they had gone. `RELEASE` is `0.1.0-SNAPSHOT` for both releases. |
| `audit` | SOUND, and 1 for the deleted topic, with the reason | SOUND | SOUND from both releases' commands, with mixed nodes |
| `lag`, `lag_records` | They count added partitions. For a group whose only topic is deleted, `lag` advises `--since 30d`, which by the code cannot help. | Right | `lag` was 0 once the groups had read all. |
| `export`, `anchor`, `topic describe` | 1 for the deleted topic, with the reason | Right | – |
| `verify` of older files | VALID | – | VALID. The old verifier names the level of a new receipt. |
| `roster status` | 0 | 1 while incomplete, and 0 once the newcomer ran | – |
| `doctor` | 0 | 0, and 1 with the reason for the leaver | – |
| `/ready` and metrics | 200, and the deleted bytes are given back | 200. Labels keep the leaver's name, as documented. | 200 |
| The gateway | Right, without the deleted topic's commits | Right | – |
| The old `publish`, at level 3 | – | – | 1. Its notices name the level, **but the line is logged (OPS-705).** |

## What was not tried

- Seven members, liars, real buckets, a store that hangs, full disks, wrong clocks and one-way cuts.
- An added group, encrypted topics, `open`, `topic readers`, `keys announce`, `group add`, `proposal submit` and `reject`, `--json` and the console.
- Prometheus itself. The metrics were read and compared with the rules by eye.
- The metrics of flushes, free space, unsaved bytes, load, leader changes, open files and the clock. Those of evidence, rejected messages and refusals for room stayed 0, and nothing was done to raise them.
- The `recover` commands while anything is away, and the gateway's answers to produce, fetch and commit in these conditions.
- Most printed advice. That which was followed worked: `proposal approve`, `roster update`, `roster status`, `recover record` and `verify`.
