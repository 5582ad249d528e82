# KB-21: messages waited behind refused checkpoints

**Found by** a model that listed the known bugs from the documents and the code.

**How it showed.** With a silent member and clocks 15 s apart, checkpoints of a brief topic found no quorum. Another topic's messages then waited until the views changed.

**Cause.** The leader pipelined records behind those checkpoints, and they filled its window. The refused checkpoints also filled the window in which a rekey checkpoint needs room.

**Fix.** While any live peer's clock differs by more than the topic's slack, a leader proposes no records behind a checkpoint until that is certified. Checkpoints that somebody waits for have half as much room again.

**Cost.** With such a clock, or a liar that claims one, a partition pauses for one round at each checkpoint.

**Test.** `RefusedCheckpointsTest.norDoTheRecordsThatWaitBehindThem`. The further room has no test of its own.
