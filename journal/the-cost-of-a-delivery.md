# The cost of a delivery

**The problem.** With all 17,200 clients, the seven nodes' client loops took 3.9 cores for 20,000 messages a second, each with one
acknowledgement and four deliveries. Writing took 1.4 of them, and publishers' signatures 1.0. Encoding was a small part.

**Fewer writes.** A subscriber at peak gets 100 messages a second, from different bundles, so each was a write of its own. If the first
waits for a time T, there are 1 / (T + 10 ms) writes a second: 63 for 6 ms, and 20 for 40 ms. For the same longest wait, that is fewer
than a common tick or a pause after each write would give. `WriteCoalescer` has a budget of 2,000 writes a second for each shard, so a quiet node, or one with
a few busy subscribers, holds nothing back. Beyond it the wait is 6 ms, plus a third of what publishes take beyond their usual time. These
constants come from that arithmetic, and were not compared in runs. Acknowledgements never wait: a publisher rarely has two to share a write.
(They [were later](where-the-brokers-cpu-goes.md), and the 6 ms became 3.)

**Fewer cache misses.** Every shard followed each certified batch down to its publisher, through objects in another core's cache, mostly to
find that nobody waited for it. The replica's thread has just touched them, and now notes partition, height and the publisher's hash in flat
arrays (`TurnOutput`). This is the option that [serving-clients.md](serving-clients.md) rejected, when the hash was not yet kept with the ID.

**Not done: sharing votes on the wire.** A bundle's votes are encoded once for each node, and are half of a small delivery's bytes. But at peak a
subscriber seldom gets two batches of one bundle, and all copying and encrypting together were about 0.25 of 3.0 cores. Comparing heads is 5,700
answers a second among more than 100,000 writes, and nothing else is periodic for a busy client.

**Result.** Client loops of all nodes, on a busy 32-core machine, with `--share-verification`. Tags in place of signatures and a leaner transport
landed in the same period, and account for much of it.

| Messages a second | Cores | For each message |
|---|---|---|
| 20,000, before (0d1a00a) | 3.9 | 194 µs |
| 30,000 (eb14eef) | 2.3 | 76 µs |
| 50,000 (19e6e14) | 3.4 | 67 µs |

The aim was 50 µs. At 30,000 a second the `send` system call is a third of what remains, and sealing records an eighth. Only a longer wait cuts those.

## Pacing catch-up, compared

`catch-up.yaml` at scale 0.08, cut so that 800 subscribers return after 40 s and not 90, three seconds after a member starts to tamper. One run
each, on a machine that also ran builds, and other changes landed in between. None had a violation or an undelivered message.

| Allowance of a node | Catch-up | Live p99: before; worst 5 s | Seconds with p99 over 200 ms | Memory |
|---|---|---|---|---|
| None | 9.9 s | 60 ms; 471 ms | 10 | 1.27 times |
| 32 MiB/s and twice the live rate (kept) | 15 s | 32 ms; 459 ms | 6 | 1.23 times |
| Half of that while publishes are slow (19e6e14, removed) | 28 s | 49 ms; 586 ms | 6 | 1.41 times |

Pacing shortens the bad spell and does nothing for its worst seconds, so **live p99 still misses its target of twice**. Halving it would have
missed the 60 s with the full backlog. *Wrong guess:* that the bytes of history were what hurt. The worst seconds are the first, when 2,400 connections
are made, 3,000 clients leave the liar, the compiler wakes (1.3 cores over 10 s), and short backlogs and head proofs are read unpaced, as
if they were live. Spreading those out is the next thing to try.

Three things did change. A stored range is copied once between the store and the connection, not twice. Announcements are kept only for
subscribers that have come near the head. And checkpoints no longer count as live traffic, which had paced the readers of an idle node.
