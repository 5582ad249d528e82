# CONN-1602: a group's generation fell at a takeover

**Found by** a model that tested the clients on real processes and had not written them.

**How it showed.** After a takeover, Connect showed two failed tasks as running on a dead worker. It writes no status over one of a higher generation.

**Cause.** Each gateway counted a group's generations from 0.

**Fix.** The claim has each group's generation, which is certified before any consumer gets partitions in it. The next gateway goes on above that. It is an entry in the note of consumers, [like a waiting client](bug-lib-1504.md).

**Test.** `GroupThroughFaultsTest#itsGenerationGoesOnRising`.

**Cost.** Every rebalance writes the claim, and not only one that changes the members. The count still begins again once a group has no members, after a gateway of the previous release, and where the consumers fill their note.
