# What the compilers cost, and the last small savings

**Problem.** At 50,000 messages a second a node spends 41 to 52 µs on each, by the machine, and the aim is 22. One run had shown the compilers taking 10 µs of that, long after the start, so we suspected that they compile the same code again and again.

**Outcome.** They do not, and on a calm machine they take 1 µs. Other options would save up to 9% of a node, at the price of a slower failover or restart, so the options stay. Four small changes save about 2% by the profile, which no whole run could tell from noise.

## What they compile

One node logged its compilations under `peak` at 20,000 a second, on ten crowded cores. In 105 s the optimizing compiler made 2,651 compilations of 2,506 methods, and none more than five times. Only 45 were thrown away for a wrong speculation.

So the work is 12 to 14 s of CPU that is paid once. A node that is short of CPU pays it late, and the run that showed 10 µs was such a one, with the JVM's usual inlining too. Code that runs once for each wave
needs 40 s to be called the 5,000 times that the optimizing compiler waits for. At 20 messages a second compiling is therefore still over a fifth of a node's CPU after a minute.

## Other options

Each of the seven nodes had other options, and they moved round the members in four runs of `peak` at 50,000 a second, on an idle machine of 32 cores. The figures are means, and those in ms a second are of seconds 45 to 65.
The threads for clients are left out, because the members have different numbers of clients. One variant's four figures for the replica lay within 4% of their mean.

| Options | Compiling in all, s | The replica, ms a second | All threads but those for clients, compiling and collecting | |
|---|---|---|---|---|
| As shipped | 12 | 433 | 1,488 | |
| Inlining to a depth of 15 | 13 | 436 | 1,505 | +1% |
| A heap that is touched at the start | 12 | 432 | 1,489 | 0% |
| That, and the parallel collector | 13 | 410 | 1,448 | -3% |
| The JVM's usual inlining | 21 | 420 | 1,444 | -3% |
| The JVM's usual limits on traps | 15 | 375 | 1,397 | -6% |
| Both of the last two | 29 | 365 | 1,351 | -9% |

*Wrong guess:* that compiling the branches that were never taken is nearly free. One run at 25,000 a second had put it at 1%. It costs 6%, and 13% of the replica's thread.
It stays, because it took [the first failover](work-moves-first.md) from 342 ms to 270, where the target is 300, and because 6% would bring no target for CPU near. The usual inlining stays off for [cold starts](waves.md#the-second-try).

The benchmark gives its clients a node's options, so they probably pay for this too, and those of fd4d0370 did not. That was not measured.

A part of the cost is that short-lived objects are really allocated. [Flat batches](flat-batches.md) make a `Digest`, a `RowKey` or a `BatchHeader` at each call, and count on the compiler to remove them.
In an allocation profile those three were over 1 KB of a node's 7.4 KB for a message. Of the clients' 32 KB, 13 are copies of the payload and 3 are votes and paths.

## Small changes

The figures are a node's µs a message under each method, from one profile before and one after, at 20,000 a second on ten crowded cores. The whole node took 44.5 and 47.0 µs in those two, since the second was less far behind and signed twice as often.

| Change | Before | After |
|---|---|---|
| The store keeps all trim points in one table, for its search for space to free. The figure is the whole search. | 0.81 | 0.34 |
| Each thread keeps its Ed25519 engine. The clients save 0.33 µs of 95. | 0.17 | 0 |
| A checkpoint's empty list of slices is not streamed. | 0.10 | 0 |
| A group that has had no recovery does not search its bases twice for each batch. | 0.09 | 0 |

## Not built

| Idea | What the profile allows it |
|---|---|
| Sending a turn's frames early, in place of allocating for those beyond 512 KiB | 0.2 µs, and only when a node is behind |
| Reading a resend's batch once, when it is the publisher's latest too | 0.1 µs. A resend costs its home about 1 ms in all. |
| Sealing TLS records without BoringSSL's state for each connection | At most 2.5 of a node's 3.5 µs, and 9 of the clients' 12.5. It would be a record layer of our own. |
| Remembering a bundle's inner nodes across the clients of one process | 3 µs of the clients, and only in the benchmark, where they share their checks |
