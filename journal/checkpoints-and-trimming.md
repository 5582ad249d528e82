# Checkpoints and trimming

**Problem.** Data must go after 30 days, yet a liar must not be able to drop it early or pass off a hole as expired. A
rebuilt node and a returning subscriber both need somewhere certified to start, and the node needs each publisher's
sequence number although the records that set it are gone. These options were weighed on paper; only the last was built.

1. *Every header is a checkpoint.* Two more roots per batch: about 15 more hashes, or some 2 µs, on the replica thread for
   each of 250,000 batches a second, and 64 more bytes in every acknowledgement. It taxes the main job for a rare need.
2. *No checkpoints: a quorum signs its clocks*, and a batch is expired once such a time is 30 days past its own. This needs
   no consensus at all, but nothing then certifies the sequence numbers at the trim point.
3. *A checkpoint rides on an ordinary batch now and then.* Free for idle partitions, but their last records never get one,
   and so never go.
4. *A checkpoint is a batch of its own.* Chosen. It reuses ordering, certificates, view changes and catch-up unchanged.

**The leader decides nothing.** The first sketch let the leader name a trim point and voters check that it was old enough.
A liar could then make checkpoints for ever and never trim. Now the checkpoint is a function of the chain and its own time
(`LogSummary`), and voters compare it with theirs.

**Time.** An ordinary batch may be dated 30 s off, which would let a liar cut a 15 s retention to nothing. A fixed 30 s
margin would be safe but triples the disk for such a topic. So only checkpoints' dates count, their tolerance scales with
the retention (2 to 30 s), and data is kept two tolerances longer. The cost: a topic with a retention of a minute needs
clocks within 2 s, or its checkpoints are refused and its leaders change.

**One checkpoint holds two snapshots**, its own and the trim point's. One certificate then proves both that the gap is
allowed and what the state is after it. A snapshot describes the checkpoint's *parent*, so that a checkpoint can trim all
that came before itself, and a dead partition shrinks to one batch of 400 bytes.

**A jump comes with the range after it.** A replica that took only the trim point would have a certified head above its
lock, and both the view change and rejoining assume that the lock covers the head.

**Parallel reading needs no checkpoints.** Every range ends in its own certificate, so a subscriber can check ranges from
any heights and members side by side, and link them afterwards.

**Not proven:** that a checkpoint extends a position which is itself already trimmed. That needs tree nodes kept for ever.
The subscriber gets the proven gap instead.
