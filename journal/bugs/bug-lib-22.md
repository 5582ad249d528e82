# LIB-22: without a quorum, `offsetAt` gave a stale end

**How it showed.** With only a cut-off home in reach, the offset for a later time was 1, where the log had reached 3.

**Cause.** `LogQueries.offsetAt` returned the end of a span without looking at its mark.

**Fix.** It fails with `UNAVAILABLE` if the time lies beyond a possibly stale end, as `receiptAt` does. An earlier time is still answered, since a chain's time never falls.

**Test.** `OffsetAtWithoutAQuorumTest`.

**Cost.** That question now needs a quorum.

**Second reading.** By reading, an answer at or beyond a marked end fails, and one below it rests on certified times. Nothing was found.
