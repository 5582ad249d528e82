# Overload must not become a stall

**The problem.** `pause.yaml` at scale 0.04, with all 17,200 clients and about 16 free cores, did not merely fall behind. It acknowledged
2,400 messages a second at 6 s, 300 at 18 s and about 10 from 80 s to the end, with all its cores busy. No promise about data was broken,
but it would never have recovered. Each defence against one faulty member costs work, and when everything is late, all of them fire at once.

| What fed the collapse | How it showed | What was done |
|---|---|---|
| Publishers went on cutting one slice for each message. | 1.37 million sends unanswered at the end. | While nothing is acknowledged promptly, four slices are out and the rest gather (`CongestionWindow`). One late leader does not set this off. |
| Every late slice went to all seven replicas, again and again. | Nodes sent up to 490 MB/s for 5 MB/s of messages. | Rationed when more than f leaders are late, which liars alone cannot cause (`LateSliceLimiter`). |
| Handshakes held up pings, so more clients left and shook hands. | About 1,700 clients a second gave up on a member. | A node accepts a few sockets for each turn of its loops (`AcceptLimiter`), and a client keeps a silent link for 30 s unless another member answers. |
| The accept queue held only callers that had given up. | 4,096 waiting at every node, and 22,000 half-closed sockets. | The queue holds 512, and keeps moving however slow the turns are. |
| Waiting publishers pinged every 0.3 s, and retried a refusal every 0.5 s. | The nodes' client threads were decoding slices only to refuse them. | Pings slow down when they are slow or fruitless, and retries back off to 4 s. |
| The replica looked at every waiting slice every 20 ms. | Three quarters of its thread's samples. | It looks 25 times in one patience. |

**Measurements.** All on a 32-core machine where other work took about half the cores, so only large differences mean anything. `peak.yaml`
was shortened to 40 s, with all clients and `--share-verification`.

| Code | Run | Outcome |
|---|---|---|
| Before | `pause.yaml`, 0.04 | 41,111 of 1,432,600 acknowledged |
| The first two rows, and the turnstile | `peak.yaml`, 0.04 | All 332,653 acknowledged. p99 reached 12 s and fell back to 1 s under the same load. |
| The same | `pause.yaml`, 0.04 | 160,842 of 1,432,600, and down to about 10 a second again |
| The same | `peak.yaml`, 0.1 | 66,526 of 830,661 in 90 s, at 200 to 600 a second towards the end |
| All six rows | `peak.yaml`, 0.1 | 450,174 of 830,661 in 90 s, at 4,000 to 7,000 a second and rising |

**What failed.** The turnstile alone made one thing worse. It kept open connections alive, but behind it a queue of 4,096 took longer
than a caller waits, so no new connection succeeded at all. One good run also made the first three changes look sufficient. They were not.

**What is left.** This is graceful degradation, not admission control. In the last run there were still 21,311 leader changes, a node
reached 5.3 GB, and about 11,000 sockets were waiting to connect. A node should refuse work by its delay, before it decodes it, and tell
its clients that moving will not help. [holding-overload-at-the-door.md](holding-overload-at-the-door.md) is what came of that.
