# Catching up in the client

**Problem.** A subscriber should verify history at half the speed at which one core runs SHA-256. History is mostly batches of one
1 KB message, and each takes four hashes and some twenty objects. With everything on the client's one network thread it reached
about an eighth.

**Method.** A throw-away server in the same process served 995 MB of ready-made ranges (96 batches each) over TLS, to a handler that
reads every value. Other work kept the machine's load between 55 and 110 on 32 cores, and SHA-256 ran at 1,000 to 1,700 MB/s. The
rows were measured minutes apart, so only large differences mean anything. The network thread is the serial part, so its
throughput per CPU second is the ceiling.

| Variant | MB/s | MB per CPU second of the network thread |
|---|---|---|
| Everything on the network thread | 151 to 155 | 166 |
| Large frames decoded, hashed and pre-checked on helper threads | 239 to 244 | 394 to 421 |
| Records handed out as read-only views | 254 to 294 | 322 to 329 |
| The same with ordinary views | 244 to 321 | 372 to 450 |
| No copy of the frame, a larger signature cache, a window of up to 16 MiB | 446 to 448 | 512 to 561 |
| The same, fetched in stripes from three members | 236 to 298 | 394 to 455 |

Against a real node, at a similar load, `./tally bench backlog --gb 2` read 254 MB/s from 600 partitions and 152 MB/s from one (in
stripes), while SHA-256 ran at 1,414 and 1,803 MB/s. That is well short of the target, on runs of about ten seconds that include the JIT's warm-up.

**Decisions.**

- The helpers only warm the signature cache. The engine still verifies everything, stays single-threaded, and is what the simulator runs.
- The profile showed a tenth of the network thread checking signatures again: 160 waiting signatures do not survive in a direct-mapped
  cache of 256. The cache grows when the queue is deep, so that idle clients stay small.
- Read-only buffers seemed to cost more than the copy that they saved, probably by giving `ByteReader` a third buffer class. They went.
- Stripes were *slower* than one subscription against this server, which has no disk and keeps the window full. They are there for
  what it does not model: a real node reads one range of a partition at a time, and one member's link or disk may be the limit. They start only at a backlog of 64 MiB in one partition.

**A thread for the sockets.** With real nodes the client's one thread was still the ceiling: 1.9 µs a message, of which 1.2 were system calls,
TLS and putting frames together, and 0.7 the engine and the handler. A client that has a runtime to itself now reads its sockets on a second thread.
Clients that share a runtime do not, as the hop would cost more than their small frames. Messages are also made only as they are handed over, and each
large range is handed over before the next is checked. On 6 GB in 1,800 partitions, warm, with builds running on other cores:

| | MB/s | SHA-256 on one core | Share | CPU time | Peak memory |
|---|---|---|---|---|---|
| One thread, two runs | 476, 498 | 1,143 | 42 to 44% | 32, 36 s | 497 MB |
| Two threads, three runs | 787, 828, 802 | 1,446 | 54 to 57% | 31 to 32 s | 477 MB |

The machine was busier during the first row, and the node's reads improved between the two, so compare the shares. The socket thread is now the ceiling, at 1.0 µs.
`./tally bench backlog --gb 8` then gave 791 MB/s warm against 1,227 for SHA-256 (64%), and 663 MB/s cold against 786 for the disk, in 461 MB of memory.

**Stripes, against real nodes.** One partition of 586 MB on seven nodes of one machine. Each warm figure is the range of three reads.

| MB/s | Warm | Cold page cache, one read |
|---|---|---|
| One subscription | 439 to 443 | 322 |
| Stripes from one member | 460 to 479 | 447 |
| Stripes from all members that the client had links to | 310 to 403 | 437 |

So stripes pay when the disk has to be waited for. More members gained nothing where they share one disk and one network, and the reads, of under two seconds, include
finding out who is quick. Why one partition is read at half the speed of many was not found.

**Seeking needs no new proof.** The client asks where an offset or time lies, and subscribes one batch earlier. That batch shows that
nothing was skipped. If it is trimmed, the member has to prove that instead, and the proof says whether there is a gap.

A node once served such a batch from memory after it had named the next as the lowest kept, and the client took that for a lie. The simulator found it.

**A wrong guess.** The first test for withholding gave a member 3 s to advance the very partition in question. But nodes serve returning
subscribers behind live traffic, and partitions take turns, so honest members would have been left. A subscriber with a backlog now
allows 15 s, and counts progress in any partition that is behind.
