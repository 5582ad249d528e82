# The sixth promise check

This repeats part of [the fifth check](the-fifth-promise-check.md) on format level 2, with [the harness](../../testing/promise-check/README.md) that is now in the repository. Its tester wrote none of the code that it checks, but for the fixes named here.

**No run lost or altered an acknowledged message, but for those that `loss` gives up on purpose. None doubled or reordered one, but for a Kafka producer without idempotence that had timed out.
The check found four bugs, which are fixed, and one false sentence in a guide. The known issue NEW-KAFKA-70 showed again.**

**It is not a whole check, and not one of the final code.** It had under an hour on eight cores, which two or three runs shared with builds, and at first with the full test suite.
`liars`, `network`, `hiccups`, `full`, `dates`, `brief`, `renumber`, `outages`, `overload` and `starve` did not run. The new scenarios ran only with four members, and `wander` only with its light load and no liar.
`selftest` ran before the harness was changed. `smuggle` never fired in `governs`, so no lying leader's forbidden message was checked.

## The runs

Every run that started nodes is listed. "Trial" is 42dcd94e with this check's fixes, and with the unmerged work on pacing and on the core's state as of ecf7a8f3 and ff7bdb56.
The wait is the longest for an acknowledgement while progress was promised. Its limit is 60 s, and on such crowded cores it says little about speed.

| Commit | Scenario | Seed | Acknowledged | Wait | Nodes killed | Verdict |
|---|---|---|---|---|---|---|
| f543b0ff | `selftest` | 61001 | 18,541 | 9 s |  | Held. All 20 planted errors were caught |
| f543b0ff | `recovery` | 61102 | 165,748 | 39 s | 24 | **Failed:** `PATIENT_PUBLISHER_GOT_KAFKA(kafka:kafka)=967`. That is NEW-KAFKA-70 |
| 59585fdb | `rekey members=4` | 62001 | 25,637 | 11 s | 10 | **Failed:** `LIVENESS_STUCK=1, LIVENESS_UNDELIVERED=18457, PATIENT_PUBLISHER_GOT_REVOKED(pub:long)=9880, PATIENT_PUBLISHER_GOT_REVOKED(pub:short)=4963, READER_ERROR=2`. The new script revoked its own load's keys |
| 59585fdb | `upgrade members=4` | 62002 | 47,150 | 19 s | 17 | **Failed:** `U2_BROKEN=1`. The new script took notices for messages. The messages were right |
| 59585fdb | `governs` | 61203 | 223,862 | 27 s | 9 | **Failed:** `LOGGED_WITHOUT_THE_RIGHT=3690`. The harness had opened the closed topic |
| 59585fdb | `bulk members=4` | 62003 | 3,892 | 3 s |  | **Failed:** `K15_BROKEN=2`. Kafka's client reversed its own retries |
| 59585fdb | `loss members=4` | 62004 | 13,762 | 9 s | 8 | Held |
| 59585fdb | `disks` | 61304 | 307,439 | 24 s | 26 | **Failed:** `P7_STALE_UNMARKED=1`. Fixed |
| 59585fdb | `rules members=4` | 62005 | 21,023 | 14 s | 4 | **Failed:** `G18_BROKEN=2, G1_BROKEN=1, G6_BROKEN=1`. `tally export` gave a wrong reason. Fixed |
| 59585fdb | `expiry` | 61405 | 72,718 | 40 s | 7 | Held. Fired: `lose_proposals`, `equivocate`, `tamper` |
| 59585fdb | `gateways members=4` | 62006 | 8,104 | 1 s |  | Held |
| 59585fdb | `library members=4` | 62007 | 4,542 | 18 s | 12 | **Failed:** `C8_BROKEN=1`. The new script did not know an answer that the guide allows |
| 59585fdb | `clocks` | 61506 | 58,978 | 58 s | 7 | Held |
| 59585fdb | `wander members=4 mixed=0 rate=100` | 62011 | 57,736 | 14 s | 23 | Held |
| 59585fdb | `files members=4` | 62008 | 9,365 | 13 s | 4 | Held. Fired: `tamper` |
| 59585fdb | `jump members=4` | 62009 | 9,214 | 16 s | 4 | Held |
| 59585fdb | `governs` | 61203 |  |  |  | Stopped without a verdict. By mistake it had the unmended harness |
| Trial | `crashes` | 61708 |  |  |  | Stopped without a verdict, for lack of time |
| 59585fdb | `backlog members=4` | 62010 | 17,784 | 11 s | 4 | Held |
| 59585fdb | `rekey members=4` | 62001 | 53,002 | 21 s | 10 | Held. Fired: `tamper`, `stale` |
| Trial | `bulk members=4` | 62003 | 4,743 | 2 s |  | Held |
| Trial | `governs` | 61203 | 96,931 | 15 s | 9 | Held. Fired: `equivocate` |
| Trial | `library members=4` | 62007 | 3,840 | 12 s | 12 | Held. Fired: `equivocate`, `tamper` |
| ef9291ec | `blackout` | 61809 | 28,487 |  | 28 | Held |
| ef9291ec | `upgrade members=4` | 62002 | 38,248 | 13 s | 17 | Held |
| ef9291ec | `crashes` | 61708 | 220,614 | 36 s | 33 | Held |

## What was found

**[Two holes in saved positions](../bugs/what-a-revoked-key-did-to-positions.md) (C28).** They were found by reading, and confirmed by tests.

**A log seemed to shrink (P7).** In `disks` a current node with a spoiled index gave a partition's end as 5,048, and half a second later as 4,070, just as it met the damage and stopped.
`span` asks for the head and the checkpoint side by side, and took the checkpoint for the end if nobody answered the first question. The record does not hold the node's answers, so that cause is inferred, but a scripted member gives the same result.
Such a span is marked as possibly stale, like every span from one member. It now fails with `UNAVAILABLE` (`OnlyMemberThatMarksItsAnswersTest`). `disks` was not run again.

**`tally export` blamed the quorum for a private topic (G18).** It leaked nothing, but sent the user to `tally status`. It now names the readers (`TruthfulCommandsTest`). All other questions of `rules` got the right answer.

**The gateway's guide promised order to every producer without idempotence (K15).** In the first `bulk`, four stalls came to the client's timeout of 30 s. Kafka's Java client then sent its batches again in reverse, and three that had been sent were logged twice.
The guide allowed the doubles, and now names that client's limit. librdkafka kept its order through stalls of 12, 9 and 20 s and a killed node, with and without idempotence and with `acks=0`, and doubled nothing.

## Changes to the harness

A developer who did not write these has read and accepted them. No limit, timing or workload of the 18 earlier scenarios was changed.

- The checker takes its quorum from the number of members, and clients record a failure by its name's place in the run's list, so that two releases can share a run.
- When topics became private, the harness opened all of its own, and so also `customs.closed`. That has its former publishers again.
- `bulk` was wrong to expect order from the Java client across a refusal or a timeout. It now has many requests under way through stalls of 3 s, and one through the long stalls.
- `library` takes an unknown outcome that is due to `SEQUENCE_GAP`, as the guide does.
- `jump` leaps 10 minutes, where the fifth check's leapt 52 s. The threat model still lets a leap of under 2 minutes cut a short retention.
- The fifth check's `follower`, `absent`, `gateway`, `groups=2` and `foreign=1` were not written anew. `files`, `rules` and `gateways` ask fewer questions than they did then.

## The earlier reproductions

The scripts that had shown this release's bugs ran on 59585fdb, with four members and librdkafka. They gave the right answers for offsets across new keys, a bulk load through a stall, `acks=0` before a close,
a pattern beside a private topic, an unknown setting, an outage of 100 s, a removed user, a renewed certificate and a stalled log pipe.
Three did so once they were adapted to private topics, and to commits that change nothing and so cost nothing: a rival's topic, consumers at a full share, and a commit's cost, which was 522 bytes alone and 541 in a group of 1,000 partitions.
Two did not get as far as their question: the one for zstd was not adapted to private topics, and aiokafka could not be imported.
On ef9291ec, a revocation that a paused group had not stored exited 1, and four nodes that had all been restored halted and said why.
