# The core and the promises at 4b8dffdf1

A model that had not written the code tested it on crowded cores. No judged run lost, doubled, altered or forked an acknowledged message. Two of the project's own scenarios failed.

## Finds

| ID | What happens | Runs |
|---|---|---|
| CORE-1401 | One member's clock is 25 s ahead, and the older process of a named ID logs after the newer one and fences it. | It showed in two of two runs, and the control passed. |
| CORE-1402 | `isHeldUp` is false for a subscriber that began while no member could be reached. | It showed twice, and the control passed. |
| CORE-1403 | A folder that is rebuilt before the vote gets the new level's stamp, so its member cannot go back. This fails `rolling`. | The script showed it twice with e5fc271fd, and the control passed. |
| CORE-1404 | Just after an acknowledgement, `isHeldUp` can be false before that message arrives. | It showed in two recorded runs, and in one of two runs of its script. |
| CORE-1405 | In `backlog`, 160 records of Java producers fail after a recovery. It may be NEW-KAFKA-70. | It ran once, and the control passed. |

## The runs

Each ran once. Those called "own" have new apps and a new checker, on an earlier tester's rig. That checker caught ten of ten planted errors. Liars, and all nodes in runs with power cuts, are the project's faulty node. A preloaded library shifted single processes' clocks, and proxies made the distance.

| Run | Members | Seed | Acknowledged | Verdict |
|---|---|---|---|---|
| `combined` | 7 | 140101 | 331,796 | It held. |
| `rolling` | 7 | 140102 | | It failed with CORE-1403. It was stopped while halted, so its record was not judged. |
| `backlog` | 7 | 140103 | 10,834 | It failed with CORE-1405. |
| `library`, `files`, `rules`, `loss`, `gateways`, `jump` | 4 | 140111 to 140116 | | All held. |
| `waves`, with only `topple` and `forget` | 4 | 140117 | 263,102 | It held. |
| Own, beside the earlier tester's apps and checker: two groups, two liars, cold history, 840 busy partitions, a retired key's twin, a power cut after a leader's freeze, a resume from an old store, wrong clocks, a severed group, takeovers, a revocation and a recovery | 7 | 140301 | 152,405 | Only C52 broke, once. |
| Own: stepping clocks, IDs that take over rows, a resume from an old store | 4 | 140201 | 18,984 | It held. |
| Own: three groups, clients 400 to 800 ms away, a cut, group 0 down, a lost disk | 4 | 140202 | 11,676 | It held. |
| Own: a liar, a retired key, a power cut, a flood on one core, a resume | 4 | 140203 | 107,966 | C52 broke six times. |

The last run's first try ended in an error of the rig. Its checker also objected to two `NOT_IN_FORCE` answers. Those are documented, and came while one member lied and another was down or returning.

## Promise by promise

"Held" means only that the requests which these runs made got no wrong answer. It does not clear the open bugs, whose own triggers were mostly not tried. "In part" means that only some clauses, a command's success or the effect on other promises was judged. What `library`, `files`, `rules`, `loss` and `gateways` cover is taken from the list of promises.

| Kind | Held | Held in part | Broken | Not checked |
|---|---|---|---|---|
| P | P1 to P8, P10 | | | P9 |
| B | B1 to B3, B6, B10, B13 | B9, B12, B14, B15 | B11, in fencing alone (CORE-1401) | B4, B5, B7, B8, B16 to B20 |
| C | C1 to C3, C5, C6, C8 to C10, C12 to C16, C18 to C22, C24, C30 to C32, C37, C39, C46 | C17, C25, C26, C29, C34 to C36, C40 to C42, C49 | C7 (CORE-1401), C52 (CORE-1402, CORE-1404) | C4, C11, C23, C27, C28, C33, C38, C43 to C45, C47, C48, C50, C51 |
| K | K2, K3, K6, K8, K29 | K1, K5, K7, K9, K10, K16, K20 to K22 | K4, K24 (CORE-1405) | K11 to K15, K17 to K19, K23, K25 to K28, K30 to K44 |
| G | G18 to G20, G22, G23 | G1, G4 to G7, G13, G14, G21, G28, G33, G34 | | G2, G3, G8 to G12, G15 to G17, G24 to G27, G29 to G32, G35 to G38 |
| E | E1, E4, E7, E10 | E5, E6, E11 | | E2, E3, E8, E9, E12 to E19 |
| O | O1, O2, O4 | O8, O9, O15, O16, O35 | | O3, O5 to O7, O10 to O14, O17 to O34 |
| R | R2, R3, R6, R7, R10 | R1, R8, R11, R12 | | R4, R5, R9, R13 to R19 |
| H | H1 to H5, H7 | H8, H12 | | H6, H9 to H11, H13 |
| X | X1 to X6 | | | X7 to X16 |
| U | | | U4 (CORE-1403) | U1 to U3, U5 to U11 |

Of the faults behind the known bugs, these were not tried: forgeries under leaked keys, second recoveries, recoveries from stores, rot in a journal, narrow lines, full disks and registers, and kafkajs. The retired key was used only by an unchanged twin node.

## Leads

- With only a lagging member in reach, `tally subscribe --idle` exited 0 with half or none of a topic. It did warn on standard error.
- `tally cache` failed once just after a first build, with "Directory not empty" and advice about the user. It seems to race with another making of the cache.
- By the code, a partition's error overtakes the messages that `pause` has set aside in `PollBuffer`.
- By the code, `HeightSearch.search` may miss a slice of an ID whose row a renewal has taken over.
- `HistoryServer.answer` still reads cold partitions one after another. A newcomer's rebuild from distant buckets was not timed.
