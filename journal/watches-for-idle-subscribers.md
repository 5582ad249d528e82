# Watches for idle subscribers

**Problem.** Only another member can show that a subscriber's own withholds a batch. So each subscriber asked two standbys for their heads, and pinged its member, every 0.4 s and after each pause.
For 2,000 subscribers that is 15,000 round trips a second with nothing to deliver. In `quiet.yaml` the client threads were a node's largest cost.

| Option | Verdict |
|---|---|
| Ask less often while idle | A stale member would be found later, which weakens a promise. |
| A question that is answered only when something has grown | Each message would still cost two round trips. |
| **A standing watch** | Chosen. A message costs two notices, and the node sends them all at one waking. |

A standby compares the watched heights 0.1 s after a certificate, so certifying costs nothing more, and an idle node has no timer. A watch hears at most every 0.4 s, which is as often as the subscriber used to ask.
A notice that claims more than the subscriber has only brings the old rounds back, until the standby is level again. So the races, their proofs and their bounds are unchanged. A busy feed that pauses still asks at once.

The subscriber renews its watches and pings its member every 3 s. So a dead connection whose standbys all hide the news is noticed up to 2.6 s later than before, after about 13 s.

**Result.** An idle subscriber sends one request a second instead of 7.5 (`HedgingTest`). `quiet.yaml` with 3,200 publishers and 2,000 subscribers, in memory, on an idle machine of 32 cores, one run each:

| | 8c6b44b4 | With watches, waves and [one frame for each](one-frame-for-a-wave.md) |
|---|---|---|
| A node's client threads, for a message | 129 µs | 64 µs |
| Their wake-ups a second | 2,720 | 909 |
| Clients, without the generator | 1,604 µs | 889 µs |

The watches were not measured apart from the waves. At this rate few deliveries share a wave, so most of the gain is likely theirs.

**Left.** A checkpoint brings notices as a message does, though withholding one harms nobody.
