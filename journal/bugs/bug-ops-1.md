# OPS-1: one member's apps could run a node out of memory by pinging and not reading

**How it showed.** 625 connections that pinged and never read ended a node with a heap of 490 MiB, on a loopback with an MTU of 1,500.

**Cause.** Serving counts what a client leaves unread only once its link holds 256 KiB of frames. Tiny frames take four times their bytes on the heap,
and a stalled write keeps up to 146 KiB of direct memory. So each connection held about 1 MB that nothing counted, and a member may have 12,500.

**Fix.** The transport charges all of that to the connection's member, in `BacklogBudgets`, as soon as the socket is full, and gives it back as the
socket takes it. Another member has a 32nd of the heap, and the node's own an eighth. Beyond that the member's longest stalled connections are closed,
and nobody else's.

**Siblings.** Large frames and direct memory are counted too. One turn of a loop could queue answers for thousands of connections before it wrote any,
and now writes after 65,536 frames.

**Test.** `BacklogBudgetsTest`. The reproducer `UnreadAnswersTest` needs a network namespace, so it is not in the project. 
Run once with that MTU, it ran out of heap without the fix and passed with it.

**Cost.** With a heap of 4.9 GB, another member can have about 350 connections stalled on large frames at once, and the node's own about 1,400. More
are closed, and connect again. A socket that takes all it is given costs nothing.

**Second reading.** By reading, the budget's lock is held only to queue a task, so it cannot deadlock, and every way of closing gives the charge back. Honest readers are closed only beyond the numbers
above, the longest stalled first. A new test shows that one which has caught up is not closed for its member's stalled ones. With the old `FrameWriter`, three tests of `BacklogBudgetsTest` fail.
