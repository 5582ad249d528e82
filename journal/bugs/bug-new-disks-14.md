# NEW-DISKS-14: a node started with a heap that liars could fill once its group was full

**How it showed.** [NEW-COMMANDS-1](bug-new-commands-1.md) asked for 4 GB, which holds two liars beside 6,000 honest partitions. The founding limits allow 50,000, and for those a node only warned. That was calculated, and not run.

**Cause.** Partitions come while a node runs, so a check of those that it has at its start says too little.

**Fix.** It asks at the start for what a full group needs, which is 6.4 GB. The waiver and the exemption for one host are as before.

**Test.** `HeapLimitTest#soDoesTheSmallestHeapThatANodeStartsWith`. Its other test now takes the machine that the guide asks for, 12 GiB, and counts open blocks too. `NameNotYetKnownTest` expects the new figure in the error.

**Cost.** A machine of 8 GiB needs the waiver, and a quorum that lowers the limit `partitions`.

**Second reading.** With the node's Java options, `-Xmx6g` and a machine of 12 GiB gave heaps of 6.44 and 7.73 GB, so both remedies in the error work. By reading, exchanges that are founded on one machine carry the waiver, and the service and container files set no limit on memory.
`HeapLimitTest` asks for more than it did.
