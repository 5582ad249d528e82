# Closing the list of wrong results

## The problem

The README had listed about 30 bugs that lose data or answer wrongly at every release. Fixes had added guesses, and the guesses had bred bugs. This time the list was closed beforehand, and one rule held for every fix: act only on a fact, and without one leave the choice to the client's setting or refuse aloud.

Eight models wrote the fixes side by side. Five others, who had written none of them, then tried to break them on real processes.

## What became of the 31

| Outcome | Bugs | Pages |
|---|---|---|
| Fixed | NEW-GATEWAY-1, CONN-1001, CONN-1601, GW-805, CONN-1111, CONN-1116, KC-9, GW-701, KC-2, GW-1901, CLIENT-1901, GW-1681, NEW-CORE-61, NEW-CLIENT-91, and the halves of KC-3 and KC-8 that lie within the promises | [The bugs' index](bugs/README.md) |
| More than f faults, or the client's own doing | KB-4, KB-5, NEW-CLIENT-42, OPS-405, KC-11, NEW-KAFKA-30, -31, -91 and -92, GW-203, GW-206, CONN-1401, CONN-1606, and the other halves of KC-3 and KC-8 | [outside-the-promises](outside-the-promises.md) |
| A send that fails aloud, now listed with the stops | NEW-KAFKA-93 | The same |
| It stays, and a subscriber can check for it | KC-10 | [bug-kc-10](bugs/bug-kc-10.md) |

## Where the plan was wrong

- **The fixes were meant to delete more than they add.** The guesses that were named are gone. But shipped Java grew by about 5,500 lines: 850 in the gateway, 1,800 in the library, and the rest for handed keys and the checks of files, marks and votes.
- **CLIENT-611 was to be fixed by a start record.** That would let a process that was cut off fence its successor, so it [stays as a stop](bugs/bug-client-611.md) whose error claims only what is known. A second model checked that proof. No design for it was built or measured.
- **sarama 1.45's idempotent batches are still taken for kafkajs's.** No field tells them apart. One run through a killed gateway logged each record once.
- **Two guesses had given more than Kafka does, and their users lose that.** A running librdkafka group of which a recovery has left no trace now begins as a new one. Java consumers have no protection against a loss between the gateway's upgrade and the vote for level 4.
- **One fix made a stop longer.** A broker for each group of nodes ends GW-701, and a Java producer can now wait for a frozen gateway once for each group (KC-18).

## What the second readers found

Each fix had passed its author's tests. The readers still found a fault in four of the five packages, and mended it.

| Package | Faults mended | The worst | Page |
|---|---|---|---|
| The node, level 4 and the console | 3 | One lying heartbeat held a replica for 12 s. | [testing-marks-and-turnout](checks/testing-marks-and-turnout.md) |
| Handed keys | 8 | An app that was revoked later in the same batch could fetch the new key. | [handed-keys-under-attack](handed-keys-under-attack.md) |
| Groups | 5 | librdkafka skipped records if its bootstrap name was not the advertised one. | [testing-starts-and-leases](checks/testing-starts-and-leases.md) |
| Errors and recovery | 4 | The gateway took an unconfirmed position for a divergence. | [testing-errors-and-emptied-folders](checks/testing-errors-and-emptied-folders.md) |
| Offsets and producers | 0 | Four edges were documented. | [testing-offsets-that-jump](checks/testing-offsets-that-jump.md) |

Those last fixes have had no reader of their own. The two changes of tests among them that are not plainly stricter were read by a model that had not made them. `GatewayClocksSetBackTest` keeps both assertions under a real producer ID. `TrimmedPositionAfterALossTest` still demands a stop and no message, and only the error's name has changed.

## The runs on the merged code

All ran on 32 cores. `peak.yaml` ran in turn with 073fec630 on a machine of its own, with `--scale 0.1 --share-verification`, all 17,200 clients, data in memory and read-back. The question was whether the check of the journal's name at each sync, and `Turnout`, cost anything.

| | p99 of delivery in ms | The nodes' CPU seconds | Seconds that the cores waited for their host |
|---|---|---|---|
| 073fec630 | 224, 34.3, 35.8 | 943, 796, 797 | 44, 3, 4 |
| c498f3e20 | 41.0, 35.1, 76.3 | 827, 800, 872 | 18, 4, 58 |

The host's delays decide these figures. The three calm runs show no cost beyond 1% of CPU. All six acknowledged 1,829,822 messages, with no failure and no violation.

| Run | Commit | Result |
|---|---|---|
| The full check | 3ec3b6160 | 14 min 51 s, and seven jobs failed. Three were void: frozen nodes got `SIGHUP` when the shell that had started the check ended. Two tests were wrong, and the release lacked a file. `GatewayClusterTest` showed a true fault of a new hang-up, since mended. |
| 500 fresh mixed seeds, from 7100001 | 784482790 | 499 passed. In 7100046 the clocks of three of four members are moved, and a restarted publisher is fenced. By its trace that is CLIENT-611. |
| The promise check with four members: `cluster`, seed 57640 | 784482790 | It held: 50,270 acknowledged. |
| `sharing`, seed 57852 | 784482790 | It held: 87,475 acknowledged. |
| `sealed`, seed 57852 | 784482790 | X4 failed. An app without a pass was rightly refused, but the error no longer spoke of a key. Its words were mended. All else held. |
| The first starts of those two | | Void: they raced the third for the start cache. |
| The full check | 0a5b00332 | Void. It was started with three lanes by mistake, and stopped after 18 minutes with no failure. |
| The full check | 31d05598c | All 4,518 tests passed, in 14 min 15 s. That misses the aim of 13 minutes. |
| `sealed` again, with that seed | 31d05598c | It held. |
| The README's commands, its Java sample, kcat and the demo | 31d05598c | All exit 0. |
| The scripts that had shown OUT-10 to -13, -15, -16, -19, the missing key and the rejected exports | 31d05598c | All nine exit 0. |

The main job ran once each on 31d05598c, on seven nodes with the options above. That was on another machine than the runs in turn, so the figures do not compare with those.

| Workload | Acknowledged | p99 of delivery | Slowest | Failed, undelivered or violations |
|---|---|---|---|---|
| `peak.yaml` | 1,829,822 | 21 ms | 62 ms | 0 |
| `pause.yaml`, whose generator waited for cores in four of its seconds | 3,582,062 | 72 ms | 1,696 ms | 0 |
| `liars.yaml` | 5,584,902 | 28 ms | 717 ms | 0 |

The whole set of planted bugs, the promise check's other scenarios and its runs with seven members were not repeated.
