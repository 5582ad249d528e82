# A fast start

## The problem

A command that published one line took about 3 s of processor time, and a node took 5 s before it listened. After a power cut every node
pays that at once. A log of class loading showed where it went: in loading and linking some 6,000 classes, in checking four signed jars,
in unpacking and self-testing native Ed25519, and in picocli's reading of every subcommand. The JIT took over a third of what was left.

## The result

These are medians of runs taken in turn, on four cores of a busy machine: nine of the command, and three of the others.
The exchange has four members on loopback. The launcher's own time is included.

| Seconds of processor time, and on the clock | fd4d0370 | Now, without the cache | Now |
|---|---|---|---|
| `tally publish` of one line | 2.82, 2.60 | 2.27, 2.22 | 1.12, 1.14 |
| `tally node`, until it listens | 5.03, 2.40 | 4.25, 2.92 | 2.00, 1.34 |
| `tally gateway`, until it is ready | 5.97, 3.31 | 4.56, 3.54 | 1.61, 1.33 |
| `tally dev`, until its nodes are current | 21.8, 10.3 | 23.0, 7.8 | 9.6, 4.4 |

The aim for the command was a third, and it takes 40%. What remains includes picocli, whose class files are too old for the cache, and
the JDK's tables for P-256, at about 0.1 s each. We did not measure whether the cache changes a node's speed once it is warm.

## What each change gained

Each row is one `tally publish`, in seconds of processor time, as the median of three runs. Differences under 0.15 s are within the noise.

| Change | Without | With |
|---|---|---|
| Picocli is given only the subcommand that was named. The first figure is fd4d0370 with its launcher. | 3.03 | 2.44 |
| A command's first 200 signatures use the portable Ed25519 | 2.44 | 2.24 |
| The same, with the cache | 1.71 | 1.27 |
| Unsigned copies of Bouncy Castle's three jars | 2.24 | 2.02 |
| The ahead-of-time cache | 2.02 | 1.27 |
| A command compiles a method four times later, in another series | 1.06 | 0.82 |

Not relocating the cache (1.17 against 1.06), not replaying its profiles (0.95) and raising only the thresholds for calls (1.21) showed no clear gain.

## Decisions

**The machine that uses the cache makes it.** It holds for one build of Java and for the jars' paths and dates, so a release cannot ship it.
`Rehearsal` runs four nodes, a gateway and some commands in one JVM, with a change of leaders and a restart. That takes 12 s and 73 MB.

**It lies only beside the jars.** It is code, and in a shared or a user's folder it would be a further way into a node. So in a release the
installer runs `tally cache`. In a checkout, the first command after a build makes it in the background and does not wait. If that fails, it is
not tried again until the next build, or until `./tally cache`.

**Its folder's name is a checksum of every jar's name, size and date.** We did not want to rest on the JVM's own check. `StartCacheTest` changes
a class in a jar, cuts the cache short, and tries options that do not fit it.

**The Corretto provider keeps its signature**, because some JDKs refuse a provider without one. Native libraries are still unpacked at each
start. For a node that is about 0.3 s, and to spare it we would have to know each library's names for each platform.

**A wrong guess.** We thought that one cache would serve all. On a machine of 125 GiB a node gained nothing, since its heap was too large for
compressed pointers and the JVM refused the cache in silence. Capping the heap would have changed the node's shares. So a machine of 53 GiB
or more makes a second cache, which doubles the time and the size.

**Tests use it.** `./check --full` makes it after the build, and an acceptance test hands it on to the nodes that
it starts. `ExactlyOnceTest` took 61 s of processor time, where it had taken 82 with neither the cache nor the changes in
[warm-jvms-and-one-queue](warm-jvms-and-one-queue.md).

## The cache slowed a loaded node

Once the benchmark's nodes used the cache, six runs at 50,000 messages a second all saturated, at 70 µs a message where 39 were expected. With one commit on one calm machine at 25,000 a second, and the cache on, off and on again:

| | On | Off | On |
|---|---|---|---|
| The `data-in` thread, in µs a message | 26.7 | 5.8 | 26.2 |
| Calm p99, in ms | 62 | 32 | 62 |
| Publishers served after a crash of all, in s | 9.7 | 7.2 | 8.3 |

The first remedy kept the cache from nodes and gateways. Then the cause was found. The rehearsal runs only the quick compiler, and replaying its profiles keeps those methods from the optimizing one for good.
SHA-256 of 1 KB took 713 ns without the cache, 4,500 to 9,000 with it, and 719 with the cache and `-XX:-AOTReplayTraining`. Every process that uses the cache now gets that option.

Real nodes confirm the remedy. `45ee5546f` ran `peak` at 25,000 a second for 18 s, of which 11 were warm-up, in memory, with 3% of the clients and shared checks. A crash of all was not timed again.

| Three runs each, in turn | Off | On |
|---|---|---|
| The `data-in` thread, in µs a message | 9.3, 8.8 and 8.9 | 10.2, 8.4 and 8.2 |
| p99, in ms | 32, 28 and 30 | 59, 28 and 26 |
| Messages for a CPU second | 2,002, 2,174 and 2,109 | 1,820, 2,281 and 2,315 |
| Seconds that the cores waited for the host, where under 20 is calm | 94, 6 and 28 | 47, 5 and 1 |
