# CORE-402: on a slow line, `tally subscribe --idle` exits 0 in the middle of a backlog

A model that tested the core and had not written it found this, on four unchanged nodes and separate client processes.

**The promise.** C12 says that a subscriber never stops short, C52 that `isHeldUp` tells a partition that has stopped from one that is idle, and O16 that each message is printed. This is what the fix of OPS-301 has left.

**How it showed.** A topic held 2,000 acknowledged messages of 1 KB, and all nodes were well. `tally subscribe --from-beginning --idle 5` over 500 kbit/s printed 128 of them in one run and 64 in the other, and exited 0. `--idle 2` over 1 Mbit/s did the same. It showed in 2 of 2 runs, in two of four readers each time. With messages of 1 MB, `--idle 5` over 1 Mbit/s printed none and exited 0. Its own standard error had just said that another member "proved that big-0 has reached height 3, but it has delivered only up to height 0". The kernel's token bucket shaped the client's line, in a network namespace of the test's own, with a queue of 100 ms.

**The control.** Over a fast line all four readers printed all 2,000.

**The cause.** `Fetcher.isServed` is true whenever a subscription is confirmed and no ping is overdue at that instant. It looks neither at `Link.isReceiving` nor at the assignment's `debt`, although the client holds a proof of undelivered batches. By the code, a member that answers pings and withholds a backlog has the same effect, for up to 10 s. Before it exits 0, the command should compare its positions with ends that a quorum has proved.

**State.** It is [CONN-304](bug-conn-304.md), whose page has the fix and its tests.
