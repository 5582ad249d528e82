# Reading a backlog

**The problem.** One subscriber got 8 MB/s at a round trip of 200 ms. Each byte of a 1 KB message took 1.4 on the wire. 20,000 subscriptions took 37 s.
And when 2,000 subscribers came back, the live p99 rose four to nine times, but that had only been seen on saturated cores.

Unless it says otherwise, a figure is one run on 16 cores of a busy Xeon, where SHA-256 does 1,050 MB/s on one core. Such runs differ by a third.
Rates are of payload, from `tally bench backlog --gb 3 --partitions 100 --rtt-ms 200`.

## The return on a calm machine

`tools/return-run` has 2,000 subscribers return after 25 s at 12,500 messages a second, beside 400 that stayed. Three runs of each, in turn, on a calm machine of 32 cores.
The checker found no violation in any.

| Commit | Live p99 before | In the worst 5 s | Ratio | All back in |
|---|---|---|---|---|
| 073fec630 | 22 to 37 ms | 117 to 190 ms | 5.1 to 5.8 | 3.6 to 6.6 s |
| Before this work | 22 to 26 ms | 119 to 153 ms | 5.1 to 5.9 | 3.5 to 4.4 s |

So the busy cores were not the cause. But the returning subscribers make 6,000 handshakes and verify 1.7 GB within four seconds, on the very cores that the nodes and the live clients use.
`--returning-yield` gives their processes only idle cores, to stand for other machines. That changes the measurement and not the product, so both kinds of figure are given.

## The roofline

For one message of 1 KiB in a batch of its own, on that Xeon. The parts are from profiles, and the hashing is calculated.

| Subscriber | µs | Node | µs |
|---|---|---|---|
| 25 blocks of SHA-256: 17 for the record, 5 for the slice, 1 for its leaf, 2 for the header | 1.5 | Reading from the page cache, and the checksum | 0.45 |
| Five signatures for each range of 256 | 1.2 | AES-GCM | 0.15 |
| The socket and AES-GCM | 0.4 | The socket | 0.4 |
| In all | 3.1, or 330 MB/s | In all | 1.0, or 1,000 MB/s |

So 400 MB verified for a CPU second is beyond this machine while a certificate covers 256 batches, and 800 MB served would leave a quarter of a microsecond for the index, every copy and the collector.

## What was changed

| Change | Before | After |
|---|---|---|
| Ranges travel as cold history stores them | 1.38 bytes for each byte | 1.14 |
| The window grows with the round trip, and stripes are not used beyond 20 ms | 21 MB/s at 200 ms | 161 MB/s |
| A seek looks only at its own partitions | 12,000 seeks in 4.7 and 6.9 s | 2.2 s, on cores that were overloaded |
| A topic's proof no longer hashes all placements | 20,000 subscriptions by a new client had not ended after two minutes | 15 s there, and 1.6 s once the client knows the topics |

**The wire.** Cold history already had a form without parents' hashes, roots, heights and repeated credentials, at 1.11. It moved to `ledger` as `SlimBatches`, and a frame is that with its own table of authors.
A subscriber hashed all of that anyway, to compare it. What is left is mostly the publisher's signature, which the chain covers. A table for the whole connection would save another 0.02, and would make frames depend on each other.
A general compressor was not tried: the hashes that can be left out are incompressible.

*Wrong guess:* that repacking the finished plain frame would be free. It took 27% of the node's CPU, mostly in zeroing and filling two more arrays, and the node fell from 345 to about 240 MB for a CPU second.
The store now hands over the batches where they lie, and the frame is built in a buffer that is used again.

**The window** doubled only if half of it was used within 100 ms, which a round trip of 200 ms never allows. The round trip now counts too, and raises the ceiling from 16 to at most 64 MiB.
Stripes ask for each range by itself, so at that distance they give 8 × 360 KB in 200 ms, or 14 MB/s, which passed their own trial.
The relay that adds the distance has no window of its own. On a real path Linux's default buffers of 4 to 6 MB would allow 15 to 25 MB/s, so the client's guide says how to raise them. That was calculated, and not run.

**Seeks.** Four things walked all partitions for each call: the starts, the positions, the list of seeks under way, and the test whether a topic is still read. All now go by a `PartitionScope` in a sorted or nested map.

**Priority.** The threads that read backlogs run at a niceness of 10. Resting between reads was rejected, since it would slow a return on an idle node.
The threads for handshakes cost as much in a return, and were left alone: a failover needs them most when the node is busy, and any thread that they start would inherit the priority.

## On the calm machine

An AMD EPYC of 32 cores, where SHA-256 does 1,510 MB/s. Two runs of each in turn, with `--gb 4 --partitions 100`. The CPU includes the compiler's and the collector's.

| | Before | After | Target |
|---|---|---|---|
| One subscriber, from the disk | 361 and 548 MB/s | 709 and 662 | |
| The same from the page cache | 588 and 615 | 748 and 676 | |
| Verified for a subscriber's CPU second | 135 and 145 MB | 153 and 144 | 400, **missed** |
| Served for a node's CPU second | 310 and 349 MB | 318 and 309 | 800, **missed** |

A subscriber's profile has about a fifth in SHA-256, an eighth in signatures, and the rest spread over the collector, copies and objects. A node's has the index, four copies and the socket.
Neither was redesigned. The next steps would be one certificate for several ranges, and storing blocks slim so that they can be sent as they lie.

The return, with `--returning-yield`, one run each and no violation:

| Threads for backlogs | Live p99 before; in the worst 5 s | Ratio | All back in |
|---|---|---|---|
| At the priority of all others | 40; 177 ms | 4.4 | 7.1 s |
| At the low priority | 23; 61 ms | 2.6 | 4.3 s |

**The target of 1.5 is missed.** The host took cores away during the first run, as its calm p99 shows, so the pair does not prove what the priority gains by itself. The handshakes are the next suspect.
