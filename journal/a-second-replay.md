# The second replay: why encrypted topics had five times the p99

**Problem.** At 50,000 messages a second one run with `--encrypted` had a p99 of 179 ms against 34, and sealing explained less than half of the clients' further CPU. [cheaper-sealing.md](cheaper-sealing.md#a-further-look) had a guess, from reading alone.

**The guess was right.** A profile of the clients (073fec630, 8,600 of them, 20,000 messages a second, 16 cores) had 39% of their CPU in `Catalog.apply` during the first 30 s of traffic, and the p99 was 25 s.

1. A publisher replays the governance log to find its topic's key. With 400 topics and their grants that takes about 10 ms.
2. Five seconds later it drops the catalog, because most clients never look again.
3. Its first message needs a lease, for which a quorum must show that the log holds nothing more. That check began by replaying the log from its start, on the thread that carries the messages.

Most publishers of the peak send rarely, so their first messages come all through the first minute.

## Options

| Option | Result |
|---|---|
| A publisher that seals keeps its catalog, and `prepareToPublish` takes the lease. | **Kept.** The replay is gone from the profile. It costs no more memory than before, since the second catalog was kept for good. |
| Drop the catalog, and compare a quorum's governance heights with the one that the keys were read at. | Not built. It spares the memory only until the log grows, and then all publishers replay at once. Every topic and every checkpoint makes it grow. |
| Read on without a catalog, and skip the commands that cannot touch this topic. | Not built. It would be a second set of rules for what changes a key. |

Reading a list of apps had been a quarter of a replay, and topics mostly repeat one list. `AppSet` now remembers the last one. That was not measured by itself.

## Result

These are `peak.yaml` for 40 s, of which 25 are warm-up, with `--scale 0.2 --client-scale 0.1 --share-verification --skip-read-back`, in memory, on a calm machine of 32 cores. Each is one run, and the checker found no violation.

| | p50, ms | p99 | Slowest | Brokers' CPU, s | The clients' µs for a message | Alive in the clients' heap, MB |
|---|---|---|---|---|---|---|
| Encrypted | 23.2 | 45.1 | 82 | 276 | 183 | 1,650 |
| Plain | 20.7 | 39.4 | 85 | 273 | 151 | 240 |

That is 1.14 times the p99. **The old code was not run on that machine,** and the run is 15 s shorter than the one that gave 5.2.

**An earlier attempt says nothing either way, and is the worse one.** Its machine took 16 µs for a message in the replica, where others take 9 to 12, and every run of 55 s was overloaded.
The p99 was 0.6 s for 073fec630 with encryption, 23 s for the new code with encryption while the host took the most CPU away, and 3.6 s for the new code without.

## What is left

- Sealing and opening are 14% of the clients' profile, and the clients take 1.2 times the CPU. Close to a machine's limit that is still enough to tip it over.
- A catalog of 400 encrypted topics takes about 0.9 MB. That is nothing to an app, but the benchmark keeps thousands in one process.
- With several groups, a publisher whose topic is not in group 0 asks each member of that group directly, once a minute. That takes a handshake with each, and was not measured. A group's signed standing would have to state its governance height.
- A node spends about 30 ms of CPU on each app's first key when few apps share a topic, mostly for the grant's chain of hashes, which it then keeps.

**A test changed.** `SecondGovernanceLogTest` showed a publisher a second log once it had dropped the first. A publisher now keeps the first, and refuses the second. So the app in that test now reads the rival's topic in place of writing to it.
Planting the bug that it was written for, which keeps keys by the topic's ID alone, showed that all three tests of that class had ceased to prove anything. Their rival was an ordinary app, and those no longer have any key before they ask a node.
The rival now holds its member's secret, and the planted bug fails the test.

A model that had not written it read the change to `SecondGovernanceLogTest`, and found it stricter than before: the rival now holds a secret, and the test asserts that.
The check that a thief lacks the key in `EncryptedTopicTest` makes its holder in the same old way, and so cannot fail. `HandedKeysTest` covers that promise.
