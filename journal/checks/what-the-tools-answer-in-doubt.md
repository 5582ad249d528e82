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

## A second pass

A model that went on to fix what it found asked most of the remaining questions at commit 0beb57a99. The exchange was as above, but without stores. The encrypted topic `s` was in group 1.
A preloaded library set the nodes' clocks back by 120 s, or left them 1 MiB of free space. Each cell was tried once.

| Answer | Two members frozen | Group 1 killed | Group 0 killed |
|---|---|---|---|
| `publish s` | 1, not published | 1, not published | 0 |
| `subscribe s --idle` | 0, all, with a warning | 1, may not be complete | 0, all |
| `open` | 0 | 0 | 0 |
| `topic readers` | 1, too few | 1, handed out but not in force | 1, too few |
| `keys announce`, new or repeated | 1, too few | 0 | 1, too few |
| `topic create`, encrypted or existing | 1, too few | 0 | 1, too few |
| `proposal submit` and `reject` | 1, too few | 0 | 1, too few |
| `proposal show` and `roster enact`, unknown number | **1, "There is no proposal" (OPS-1103)** | 1, there is none | 1, too few |
| `topic describe --json` | 1, may be out of date | 1, nulls | 1, too few |
| The gateway's produce | Timed out | Timed out there, logged elsewhere | The same |
| Its fetch | All records, and no end | Nothing there, and no end | The same |
| Its commit | No answer in 9 s | Confirmed | No answer in 9 s |
| The console's overview | Cannot reach a quorum | Well, in group 0 | Well, in group 1 |

| Answer | One wrong clock | Two wrong clocks | One full disk | Two full disks |
|---|---|---|---|---|
| `status` | 0, **`yes` for all (OPS-1101)** | 1, the clocks disagree | 0, names the disk, **`yes` for all** | 1, HALTED, names the disks |
| That node's `/ready`, and its console | 503, names the clock | 503, halted | 503, names the disk | 503, halted |
| `voters`, `halted` | 3, 0 | 2, 1 | 3, 0 | 2, 1 |
| `clock_seconds`, `disk_free_bytes`, `disk_refusing` | Right | Right | Right | Right |
| `publish` | 0 | 0 | 0 | 1, outcome unknown, names a disk |
| The gateway's produce | Logged | Logged | Logged | Timed out |
| Its fetch and commit, `lag`, `topic describe` | Right | Right | Right | Right |
| `audit` | **1, NOT SOUND, for a topic that was being created (OPS-1102)** | 0 | 1, names the node that is behind | 1, likewise |

Seconds after two clocks had stepped back, the tools said HALTED while publishes still succeeded. By the code, that lasts only while a partition's own time is within 30 s of the true clocks.

Each step of `recover` exited 1 and gave the true reason when it was run too early: `report` on a running node, `sign` with two and with three of four reports, `enact` without signatures, and `record` with all nodes down.

Every ID in bold on this page has a page in [bugs](../bugs/README.md), which says what the answer is now. [CORE-1001](../bugs/bug-core-1001.md) has commands whose own clock is wrong, and [OPS-501](../bugs/bug-ops-501.md) has hung disks and `status --summary`.

## A third pass

A model that had worked on the client asked seven members without load, as real processes with buckets in MinIO. Two of them could lie, and one of those was the commands' home. A mute member hears its peers, and they do not hear it. Each cell was tried once.

| Condition | `status` and its summary | An honest node's `/ready` | Its `doctor` | `audit --topic` |
|---|---|---|---|---|
| Two liars withhold news. | 0, all well | 200 | 0 | 1, names both |
| They forge answers, feign trouble and slander. | 0, after a test message. It prints their absurd figures, and shows everyone as `accused`, saying that so few could be lying. | 200 | 0, warns of their clocks | 1, names one of them |
| They withhold votes and feign health. | 0, all well. No vote was due. | 200 | – | – |
| The same, and a third member is dead. | 1, its test message is not acknowledged | 200, asked before any publish | 0, names the dead one | 1, names the dead one |
| Two are mute. | 0, names both as cut off | 503, none to spare | 0, and 1 for a mute one | 1, names both |
| Three are mute. | 1, HALTED. It shows the other four as cut off. | 503, no quorum | 1 | 0, right |
| All stores hang for 30 s. | 0, no word of the stores | 200. `cold_failures_total` and `cold_overdue_seconds` rise, and no damage is counted. | 1 after 32 s, names the bucket | 0, right |

In each condition but the third, `export`, `receipt`, `lag`, `topic describe`, `topic list` and `subscribe --idle` were asked too, and were right. In the two halts, `publish` said that its outcome was unknown.

A group was then added by the guide, before any of its nodes ran. `status`, `audit` and `doctor` exited 1 and named what did not answer. `roster status` showed the same and exited 0, and `lag` was right.
`group add` exited 0 and said that the group takes new topics, and `topic create --groups 1` succeeded, both without a warning. The first was [OPS-1660](../bugs/bug-ops-1660.md). Once the nodes ran, as `status` had advised, all of them succeeded.

## What was not tried

- The gateway's answers in the conditions of the third pass, and reads that are known to need a store that hangs.
- Prometheus itself, and the console's page in a browser.
- The metrics of evidence, rejected messages and open files. Nothing was done to raise them.
- Most printed advice. That which was followed worked: `proposal approve`, `roster update`, `roster status`, `recover record` and `verify`.
