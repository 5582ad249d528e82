# One frame for a wave

**Problem.** At 50,000 messages a second a node's client threads took 9.1 µs a message and its readers 1.7. The aim was 4.5 in all. Clients took 138 µs
for a message and its four deliveries, of which the generator had 14, and allocated 35 KB. The aim was 75, and 0.7 of the old cost where checks are not shared.
**All three aims were missed.** Most of what is left is system calls, TLS and signatures.

## What was built

| Change | What it does |
|---|---|
| `ProofFrame` | A connection gets a turn's acknowledgements and deliveries in one frame of up to 32 KiB, with each bundle's votes once. They are read as one object, so the quorum is checked once. The engine, the lies and the simulator still see single messages. |
| `WriteCoalescer` | The first delivery used to wait 3 ms. Now a frame leaves at once, unless that connection had one within 3 ms or the exchange's queues are long. A wave thus never waits. |
| `RecentSlices` | A node notes the height of each slice that it acknowledges, in 8 bytes. A resend reads that batch, and searches only if the hint is wrong. |
| Admission | The first shard gives the credits back. That spares the replica's thread a look at every slice, which was 0.4 µs a message. |
| The client | Its alarms are a heap, its untold messages a linked list, and a topic's receipts share their provenance. Hosts that were looked up are remembered. |
| The generator | It notes a subscriber's deliveries in runs of 128, instead of taking two shared locks for each. It records the same events in the same order. |

[Watches](watches-for-idle-subscribers.md) have a page of their own.

## Measured

Each figure is one run, with data in memory.

The frames, the hints, the watches and the generator's runs, **without waves**, on 12 cores that were full, at 10,000 a second:

| | Before | After |
|---|---|---|
| Median delivery | 28.4 ms | 23.2 ms |
| A node's client threads | 17.4 µs | 16.9 µs |
| Bytes that a node sent for a message | 3,945 | 3,729 |
| Clients, without the generator | 198 µs | 198 µs |
| The generator | 18.7 µs | 16.8 µs |

So by themselves the frames save delay and hardly any CPU, because without waves few deliveries share one.

**With waves and flat batches too,** on an idle machine of 32 cores. The gain is that of all these changes together.

| | 8c6b44b4 | After |
|---|---|---|
| `firehose` at 100,000, checks not shared: median and p99 | 20.7 and 73 ms | 21.8 and 36 ms |
| A node's client threads | 2.2 µs | 1.9 µs |
| Clients, without the generator's 5 | 51 µs | 41 µs |

`peak` at 50,000 on that machine, with three runs of each commit in turn, again with everything that changed between them:

| For a message | fd4d0370 | 9ccd9f35 | Aim |
|---|---|---|---|
| Clients, with the generator | 148 to 157 µs | 124 to 127 µs, of which the generator has 10 | 75 |
| A node's client threads and readers | 9.1 and 1.7 µs in a profile of 103dd510, which is no like measure | 9.2 and 1.3 µs | 4.5 in all |
| Clients' garbage | 35 KB, in that same run | 31 KB | |

So **serving's cost at the peak has not been shown to fall.** The likely reason is that waves come every few milliseconds, so a connection gets about as many frames as the old hold of 3 ms gave it.

**A second design** kept 16 ms between a subscriber's frames and 4 ms between a publisher's requests. It was run twice beside the default, and both times the host was overloaded, with medians of 0.3 to 0.7 s.
Clients took 112 against 111 µs, and 102 against 101. An overload gathers by itself, so these runs decide nothing. It changed only `MIN_GATHER_MICROS` and `REQUEST_GAP_MICROS`, and is the next thing to measure.

## What is left

| Part of the clients' profile at 15,000 a second, on full cores | Share |
|---|---|
| `send`, `recv` and polling | 16% |
| TLS, of which the cipher is a tenth, and a fifth is `malloc` for BoringSSL's buffers | 12% |
| Decoding, about half of it hashes | 11% |
| Checking certificates | 8% |
| Signing and tags | 7% |
| The generator | 8% |
| The engine's own work, mostly the first touch of cold objects; compiling; collecting | the rest |

The skeleton's clients, which neither sign nor check, take 54 µs, and its study put the floor with shared checks at about 80.

Where checks are not shared, a publisher checks five signatures for each wave in which it is acknowledged, and a subscriber five for each wave that brings it anything.
At 15,000 a second and with 2,000 subscribers that is about 17 checks a message (calculated), whatever the framing. One run took 1,345 µs a message at a median of 48 ms.
The old code's run took 1,122 µs, but its host was overloaded and its median was 259 ms, at which far more deliveries share a certificate. Only fewer or cheaper checks would change that.

## Options and wrong guesses

- **Each signature once, also across a wave's bundles.** Their votes share five signatures, which are 320 of about 800 bytes. The client would have to put each bundle's votes together again, and the signature cache already spares the checks. By calculation it saves under 1 µs a frame, so it was not built.
- **One proof for all of a bundle's leaves.** At the peak a subscriber has under two batches of a bundle, so that too was left out.
- **Keeping whole acknowledgements for resends** would spare the read as well. It would hold 1.5 KB for each, for up to half a minute. The read and the look for the publisher's latest slice are now most of a resend's cost.
- *Wrong guess:* that each frame was copied from direct memory into a fresh array. A buffer for each thread was added and taken out again, because frames already arrive on the heap.
- *Wrong guess:* that a subscriber keeps to one topic, so that the last one's host would do. The benchmark's read two to five.

## Small messages beside large ones

`large-beside-small.yaml` adds 40 messages of 1 MiB a second to 5,000 small ones. On 12 full cores the small ones' p99 was 44 ms before. In the next three periods of 5 s it was 226, 91 and 41 ms.
The slowest slices waited to be proposed and prepared, and hardly at all in serving. The largest new cost was in receiving a large frame from a peer, which grows its buffer in steps and then copies the slice out.
