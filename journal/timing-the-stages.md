# Timing the stages of a slice

**Problem.** When a message took a second, nobody could say where. A node had two histograms, of its syncs and of the whole time from admission to
the certificate, so each slow run was explained by adding log lines and running it again. [operations.md](../docs/guides/operations.md#where-a-slow-message-spent-its-time)
describes what there is now.

| Choice | Lost | Why |
|---|---|---|
| Watch the replica from outside: proposals that go in, and flushes and certificates that come out. | Timestamps in the core's slots, or more calls to `CoreListener`. | The core stays as it was, and the simulator's seeds take the course that they took. The price is that a phase ends when this node begins to sync its next vote, which may be one send interval after the quorum was there. |
| Follow a sample, at the slice's home. | Timestamps that travel with every slice. | Those need a change of format, clocks that agree, and trust in what other members write. One clock gives stages that add up exactly. The price is that `propose` does not tell a slow leader from a slow link to it. |
| Pick every nth slice, with n set for about 100 a second. | A fixed one in 16. One every 2 ms. One for each partition at a time. | The first shows next to nothing on a quiet node, and costs more the busier it is. The other two pass over the slices that queue behind a slow one, which are the ones that matter. |
| Five bounds for Prometheus, and an HdrHistogram for each second at `/stages`. | Finer buckets alone. | Each bucket is a series for each stage, and a report needs percentiles by the second. The eleven stages are 99 series as it is. |
| Whoever comes first in a new second closes the old one. | A timer. | An idle node has no more to wake for, and the simulator has no new event. |

A slice that is not picked costs its home one counter, and allocates nothing. Each proposed or certified batch costs every node one look into an array, and a lookup
for each of its slices only if that node is following one in a partition with the same last bits.

**What it cannot show.** The slowest of a sample is not the slowest of all: at the full peak a node follows about one slice in 350. A slice whose
publisher has closed its connection before the certificate is not recorded, and neither is one that was refused. What a message waits in the
publisher or the subscriber is not in it.

**Wrong guesses.** The first sample was 500 slices a second, on the belief that so few could not matter. But code that runs seldom finds nothing in the cache:
on a real node at a tenth of the peak, following them took 4% of the clients' threads and about as much of the replica's. With 100, one second's p99 is in effect its second-longest sample.

The time of a sync used to begin when the disk's thread took the flush up. The first test, with a slow disk in the simulator, read 0, because
there the time passes before that. A real flush can also wait for that thread, so the time now begins when the replica asks.
