# LIB-14: a home could hide one partition among busy ones, or from a slow reader

**How it showed.** Among 200 busy partitions, a hidden one was noticed only after up to 49 s. From an application that was slower than its backlog, one was hidden for as long as the backlog lasted.

**Cause.** A standby raced one partition drawn at random. And a slow application is nearly always paused, when no standby was asked and every race ended.

**Fix.** A standby races the claim that has stood for longest, which also covers more partitions than one question holds. Standbys are asked for 10 s after each delivery, paused or not. A proven batch is
remembered as a debt, and a member is left once it has owed one for a minute while it gave the other partitions far more than their turns. The home does not get the subscriber back while a debt is old.

A slow reader still has to work through what it has been sent, so the delay is bounded by bytes and not by time: about 4 MiB and 1 MiB for each partition, besides the credit.

That is no further bug. Delivery to a slow reader cannot be bounded in time with any member, since it reads in order what it has been sent. What a liar adds does not grow with the backlog or with the reader's slowness.
Behind a backlog of 56 MiB, the batch came after 69 messages of 128 KiB from an honest home and after 171 from one that hid it, whether the reader took 1 s or 10 s for each. Nothing is skipped, and no answer is wrong.

**Tests.** `HiddenAmongBusyPartitionsTest` and `HiddenFromASlowReaderTest`.

**Cost.** A paused subscriber goes on asking its standbys for 10 s.

**Second reading.** The change was read for siblings and new faults, and none was found. No further test was written.
