# Measuring a run without fooling ourselves

**The problem.** Every later claim rests on the runner. It has to offer up to 1.5 million messages a second to a broker that may
take none of them, from 17,200 clients in several processes, and say afterwards which deliveries a fault affected.

**One schedule, or one for each publisher.** The format describes one Poisson process for a stream, dealt out to publishers. Run
like that, every process would have to draw every arrival, and a publisher whose library is full would need a queue: 22 million
messages in `flood.yaml`. But a Poisson process dealt out at random leaves each publisher an independent one. So each draws its
own from the seed. Its backlog is a position in its schedule and takes no memory, and the messages do not depend on the number of
processes. The first option was not built.

**Histograms in the generator, or rows on disk.** Whether a delivery is affected by a fault depends on who led its partition when the
fault began, which the generator cannot know on another machine. It therefore appends five numbers for each acknowledgement and
delivery, and the report does all the arithmetic. The report also draws the schedule again to learn what was offered, so a message
that a broken generator never sent counts as failed. The checker counts the same things from its own history, and the tests
require both to agree.

That comparison found a mistake of the runner's own. In an overloaded run the checker had 450,494 acknowledgements and the report
450,174: answers kept arriving while the files closed one by one. The offsets to read back were taken even earlier, so a member
could have been blamed for a message that it was never asked for. Nothing is recorded after the end now, and the offsets are taken last.

**`resume_ms`.** Read literally, "until every affected partition with traffic delivers again" is set by the quietest partition, whose
first message may be intended 20 s into the fault. The wait is counted from that first message instead. For a busy partition the two agree.

**Ten JVMs on one machine.** The first runs with all clients collapsed within seconds at 5,000 messages a second. The guess was the
load of other work on the machine. That was only part of it: each JVM had sized its compiler, collector and pools for 32 cores.
All rows are `peak.yaml`, shortened, at `--scale 0.02 --share-verification`, with other work taking the rest of 32 cores.

| JVM options | Cores that the run got | Acknowledged | Leader changes |
|---|---|---|---|
| Defaults, 40 s | 22 to 28 | 28,553 of 166,379 | 26,666 |
| The quick compiler only, 26 s | 13 to 19 | 58,454 of 96,308 | 8,157 |
| 8 processors and 2 compiler threads, 26 s | 14 to 17 | 96,308 of 96,308 | 0 |

The runner now gives each JVM that shares a machine the last setting, scaled to the machine. A node alone on its machine gets no option.
Why overload turned into collapse is in [surviving-overload.md](surviving-overload.md).

**Clients that spoil each other's figures.** In `flood.yaml` the generator offered the ordinary traffic 40 to 130 ms late at p99 while the
flooder ran, which alone missed the target of 100 ms. They shared driver threads, client loops and a heap, as they never would in life. The
same held for subscribers with a backlog. Each stream, and its returning subscribers, now has processes of its own. They still share the
processors with everything else: a lower priority would have hidden that, and was not tried.

**The generator's own cost.** A driver thread used to wake for each message, and then woke a client's loop, which was the dearer part. It now
works on a tick of 1 ms, from a timing wheel. That adds half a millisecond to the average latency, and is not subtracted.

| `peak.yaml` at 25,000 messages a second | Driver threads, with the library's work on them |
|---|---|
| A wake-up for each message, 440 clients | 0.22 cores |
| A tick of 1 ms, 17,200 clients, after the library had been made cheaper too | 0.07 cores |

All of the runner's own code, with the history, the fingerprints and the rows, then took 0.32 cores at 25,000 messages a second and 0.51 at
40,000: 2.6 us for each message or delivery. The guess had been several times that, so the recording was left as it is. The wrappers that
inject faults took 0.19 cores in all seven nodes at 12,500 messages a second, most of it to remember what each subscriber had been shown.

**A slow read-back.** It took 25 to 30 s of each run, with the machine idle. Seven cold JVMs were suspected and became one, to no effect.
The nodes took their own checkpoints for live traffic, and paced the readers to protect it.
