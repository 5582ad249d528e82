# CON-4: padded bundles and dribbled votes filled honest nodes' heaps and journals

**How it showed.** Each idle partition that a liar led kept 744 KB of heap, where the sizing allows 75 KB. Two liars made a node write 76 times the batches that they were charged for.

**Cause.** A lock kept the whole bundle and all the votes from which its proof could be cut, and a liar can pad a bundle to 1,024 leaves and vote on each apart. Each of those votes that completed a quorum also
journalled all the votes so far, and none of that counted as waiting for the disk.

**Fix.** A record of proofs holds only the votes that they use. Such records count towards the bytes that wait for a sync, at which a replica stops taking proposals. Two seconds after a partition's last certificate, the sweep that looks at 5,120 partitions a
second cuts its lock's proof and lets go of the rest.

We did not cap a signer's partial votes on one bundle. An honest replica can need one for each leaf, and they go with their round, after 30 s at most.

**Tests.** `PaddedBundlesTest`, and `DribbledProofsTest`, which counts the votes that are journalled. The reproducer on real processes, `DribbledVotesTest`, waits by the clock and is left out. It passed when run once on the fix.

**Cost.** A partition that falls idle has its lock's proof cut once. No format has changed.

**Second reading.** We read `Quorum.cutTo`, which picks votes by the same method as the proofs, and found no fault. We wrote no test of the partial votes that open rounds hold.
