# Frozen readers filled the kernel's memory

**How it showed.** A process with 1,000 subscribers was stopped while 1 MB/s was published. The kernel's TCP memory reached 4.0 GB, and no connection was dropped.

**Cause.** The budgets count only what waits behind a full socket, and Linux lets a send buffer grow to 4 MiB.

**Fix.** Accepted sockets set `TCP_NOTSENT_LOWAT` to 32 KiB, so the rest waits in the node and counts. A fixed `SO_SNDBUF` would also bound what is unacknowledged, but it caps a distant reader: 256 KiB in a round trip of 100 ms is 2.6 MB/s. Only NIO, which has nothing else, uses it.

**Test.** `BacklogBudgetsTest#theKernelTakesLittleForACallerThatDoesNotRead`. Without the fix the kernel took 3.9 MB for one caller.
