# Turns on a full client thread

**Problem.** [At the whole peak](where-the-time-goes.md) the nodes timed a p99 of 0.1 to 0.4 s, and subscribers saw 24 s. Three topics had deliveries above 25 s. The slim frames and the subscriber's
wider window had just come in, so they were suspected.

**Outcome.** The cause was that the subscriber of a busy topic shared a full thread with 200 other clients. The library now gives it longer turns, which halves the p99. The benchmark gives it threads of its own,
as an app has by default, which removes the seconds. **So most of the gain is a change of the measurement.** The library's own cost for a message [is unchanged](#what-a-message-costs-the-library).

## What the records of that run showed

- The busiest topic has 15% of all messages. Four subscribers each get about 33,000 a second, where a whole thread's even share is 12,000.
- On every load machine the four client threads ran 0.40 to 0.45 of a core each, and waited about as long again. The quiet clients alone took 1.6 cores on the calmest one.
- The machine whose log names that topic most, 39 times, had lost 0.8 core to its host. Its subscribers changed member about once a second, each time because a standby had proved a later batch.
- That topic was also the worst or the second worst in the two runs before the slim frames, with 29 and 31 s.

## On one machine

`tools/starved-run` has what one load machine carries: 900 clients on four threads and two cores. One subscriber gets a busy topic. Each cell is one run, with no violation and nothing undelivered.
The figures are the busy subscriber's p50 and p99, and then the quiet ones' p99, in ms.

| Quiet and busy messages a second | Before | Longer turns | Longer turns, and its own threads |
|---|---|---|---|
| 12,000 and 24,000, side by side on a calm machine | 8,847; 15,466; 975 | 1,188; 7,045; 1,073 | |
| 10,000 and 20,000, on a busy host | 1,622; 3,867; 156 (with a profiler) | 195; 3,080; 518 (the host took a tenth of a core) | 35; 88; 169 |
| 14,000 and 28,000, likewise | | 3,310; 8,978; 475 (with a profiler) | 47; 176; 301 |

Its own threads were not measured without the longer turns. They should not need them, since a client with a runtime of its own takes no turns with others.

**The first limit was the turn.** A connection had 0.5 ms of its thread in each round, counted by the clock, so that waiting for a core used it up too. A round of a full thread takes tens or hundreds of milliseconds.
The quiet clients get cheaper as rounds get longer, since more of their messages share a read and a signature, so the thread is never too full for them. All the delay fell on the one that needed a fifth of it.

| Option | Why not |
|---|---|
| Long turns for all of a client's connections | A liar could then hold a shared thread for that long through each standby, with pongs. |
| Long turns for a link that has credit | The member in use could still fill them with rubbish. |
| **A turn grows with the new, verified batches that the last one brought** | Kept. It is 16 ns for a byte, which is about four times their cost. So a liar can at most multiply what real traffic costs. |

**The second limit is the socket.** With long turns a connection brought 1 to 2 MB in a round, and its receive queue was full at that size. The kernel sizes that buffer by what is read within a round trip.
Setting it by hand turns that off, and most systems cap it at 208 KB. Moving a busy client's connections to another thread while they are open would cure it, and was not built.
An app has its own threads unless it asks for a shared runtime, and the gateway now [spreads its connections](one-gateway-at-speed.md).

**The benchmark** dealt live subscribers in their own order. It now deals them busiest first. Among a crowd, one that gets over half of a thread's even share has threads of its own.
The report names the 40 slowest subscribers and the 40 fullest threads.

*Wrong guess:* that the turn was the whole cause. *Not shown:* why the p99 was 24 s in one run and 8.7 s in the one before. The slim frames were not taken out for a comparison.
The clients' machines were fuller in the second, and a backlog of this kind grows for as long as its thread is full.

## What a message costs the library

The aim was 0.7 of the p99 of 073fec630 in `peak` at 50,000, at no more CPU. **It was not shown.** One pair of runs on a calm machine of 32 cores, cut to 42 s, had eight load processes because of a limit on open files.
Both were overloaded from the start, while those were compiled. After 24 s, 073fec630 had a p99 of 15 s and 615 failed publishes, and this code 226 ms and none. The clients took 239 and 230 µs, and allocated 35 and 34 KB.
That says little about a steady state, and the library's changes on this page are not what made the difference.

The roofline is calculated, for a message of 1 KB with four deliveries and shared checks, on a Xeon that hashes 1,050 MB/s. The profile is of the first `starved-run`, in percent of all the clients' CPU.

| | Roofline in µs | Profile |
|---|---|---|
| One signature made | 12 | 11 |
| Signatures checked | 3 | 8 |
| 200 blocks of SHA-256, and seven tags | 13 | 12 |
| One write, and up to five reads | 20 | 8 |
| TLS | 8 | 7 |
| Copies | 1 | 4 |
| The generator | 14 | 13 |
| The rest, mostly plain Java, in which no method has 2% | | 37 |
| In all | 71, against 155 on separate machines | |

Of what is allocated, 15% is the slices, 15% the values that the app is handed, and 12% the publisher's three copies, of which the generator makes one. Votes are 8%, and hashes 4%.
Collecting is 1% of the CPU. So no pass or allocation was found whose removal would save more than about 1%, and none was removed.
The load processes also run with a node's compiler options, which no app has. Making lambdas then goes through the JVM's runtime, which is 2% of this profile.

## Several groups, with a crowd

`tools/fault-run pause groups=2` once had a calm p99 of 897 ms, and no control. This is `peak` at 25,000 a second with all 17,200 clients, pinned in the same way, without faults. Each is one run on a calm machine of 32 cores.

| | One group | Two groups, with a profiler in the clients |
|---|---|---|
| From the start until all clients were connected | 20 s | 31 s |
| The p99 of each 5 s, in ms | 248, 118, 63, 54, 401, 204, 379, 108, 57 | 2,736, 5,472, 3,736, 1,090, 143, 77, 65, 89, 91 |
| The p99 after 24 s | 287 ms, with 340 changes of leader | 79 ms, with none |
| The clients' cores, of their 11 | 8 to 11 | 11 |
| CPU for a message: the clients; one member | 359 µs; 81 | 446 µs; 99 |

So the 897 ms were probably the end of an overload at the start, on the load processes' own cores. In their first 40 s, compiling took 30 to 42% of those, and handshakes up to 20%. Meanwhile 3,472 clients left a member as frozen.
A client of a second group's topic makes at least one more handshake, since it asks group 0 for the topic. In the steady state both ends pay about a quarter more at this rate, probably because there are twice the waves. Nothing was changed for it.

## The commands

Seconds on four cores of a busy host, against `tally dev` with four members in memory and one partition. Each is one run, or the range of two, and every output equalled its input.

| Input | `publish`, before | After | `subscribe` |
|---|---|---|---|
| One line | 1.1 | 1.1 | 1.1 |
| 400,000 lines of 50 bytes | 3.3 | 3.2 | 2.2 to 2.3 |
| 100,000 lines of 1 KB | 3.5 to 4.3 | 3.1 to 3.5 | 2.1 to 2.4 |
| 200 lines of 500 KB | 3.7 | 2.8 | 1.9 to 2.0 |

The worst gap was that `publish` decoded its whole input twice, only to see that it is text. That was a sixth to a third of its CPU. ASCII is now passed over without a decoder.
What is left is the start, and the compilers, which take 30%. Compiling the JDK's SHA-256 sooner (`CompileThresholdScaling` 0.05 for `sun.security.provider`) was faster in six of eight pairs on large inputs, by up to 0.6 s.
It always ran second, so that is no proof, and it was left out.
