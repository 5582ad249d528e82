# Drawing 6,000 leaders

**The problem.** A storm of leader changes should be seen as it happens, at 6,000 partitions, and watching must not slow the node.

**The map.** Partitions' usual leaders go round the members in turn, so a grid in order of ID would be confetti even when all is well. Each partition is
therefore drawn in the band of its usual leader. Calm is seven solid bands, and any speck is news. The bands double as the table of members.
They are canvases, so the whole page has 180 elements.

**Asking, not streaming.** The page asks for all leaders every 0.4 s, and finds the changes itself. That is 44 KB an answer. A stream of changes would be smaller,
but would need a queue for each viewer, and a call in the view change. A partition that leaves and returns between two answers does not flash,
though the plot counts it. The status query's map of views was not used, because it builds a tree of boxed numbers on the replica's thread.

**Latency without touching a message.** A histogram of each slice's wait would be the best figure, and would be on every message's path. Instead the replica's
thread notes the age of one batch a turn, and the door's own 250 ms means are added up as they end. The first depends on the leaders' clocks and misses the wait for a
new leader. The second has neither fault, but is only a mean, of this node's clients. The plot shows both.

**Measured** in one run of the peak's shape at 15,000 messages a second, with one member frozen for 9 s, and one node's console open throughout
in Chromium without a GPU. The machine was busy with builds. It is the run in the README's picture.

| | |
|---|---|
| The page's main thread, calm | 6% busy |
| In the storm, of about 700 changes | 11% busy |
| Its tasks over 50 ms | One, of 63 ms |
| The console's share of the seven replica threads' profile | 17 of 12,903 samples, 9 of them for the one open console |
| The HTTP threads | 1.1 CPU-seconds in all |

**The built page is committed.** Otherwise `./tally dev` would need npm, and a first run would wait for it. The price is 240 KB of generated text in
the repository, and a test that it matches its sources. The libraries' versions are exact, and those in the page have no dependencies of their own, so no lock file is needed.
