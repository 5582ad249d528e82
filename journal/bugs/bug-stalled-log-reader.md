# A stalled reader of the log took a node out

**How it showed.** Nothing read a node's standard error. When a peer restarted, the node stopped voting until the pipe was read.

**Cause.** `LogLimiter` wrote under its lock, on the caller's thread.

**Fix.** One thread writes, behind a queue of 1,024 lines. Further lines are dropped and counted. A process that ends waits up to 2 s for its last lines.
Logback's own asynchronous appender was not used: in front of the rations a storm would push other lines out, and stopping it closes the stream, which waits for the stalled write.

**Test.** `LogsTest#aReaderThatStallsHoldsUpNobodyAndIsToldHowMuchItHasMissed`.
