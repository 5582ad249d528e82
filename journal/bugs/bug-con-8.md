# CON-8: a lying leader escaped its member's rate

**How it showed.** It logged 402 seconds' worth of its rate in 40 s. It showed its batches to four honest members, and voted only for a tiny one after each large one.

**Cause.** A certificate that a replica assembled itself charged only its own batch, and not the ancestors that it certified too.

**Fix.** Every batch of the path that the replica has prepared is charged, as it already was for a fetched certificate.

**Test.** `UnchargedAncestorsTest`.

**Cost.** None.

**Second reading.** We read `noteLiveBatches`. A replica still charges only what it has prepared, so one that never saw a batch proposed does not charge it. We wrote no test.
