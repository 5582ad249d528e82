# HIST-201: a standby whose clock was ahead logged records twice

**Found.** A model that tested seven members under load and had not written the code found it. The standby's clock was an hour ahead, and the holder was killed. In two runs, 65 and 40 records of idempotent producers were doubled with no error.

**Cause.** The gateway forgot runs, marks and doubts by its machine's clock.

**Fix.** All of these now go by `CheckedClock`. It gives the machine's date unless that is over a minute ahead of the certified time of the claim's last write and the time since, and then it gives the latter. Before its own first write, a gateway forgets only what had passed by its predecessor's last. The time of a mark, and of a doubt after a recovery or new keys, counts from the later of the two clocks. So a holder whose clock is behind does not shorten it for its successor. A doubt from before a gateway's first write is dated again by that write.

The certified time alone was rejected. It stays ahead after the members' clocks have been, and IDs that were dated from it would be refused in other partitions. To refuse the claim would have left the app without a gateway.

**Cost.** A takeover may read pages that have expired since the last write. No format changes.

**Test.** `RetriesAndTakeoversTest.aStandbyWhoseClockIsDaysAheadRecognisesARetryAndGoesOn`, `soDoesAGatewayWhoseClockLeapsWhileItRuns` and `aDoubtOutlivesAGatewayWhoseClockIsBehind`.
