# LIB-11: a home that kept changing its standing held a subscriber for ever

**How it showed.** Without a quorum, a home that withheld a batch and said "catching up" and "current" in turn was not left in ten minutes, though three others had the batch.

**Cause.** Each change gave the home another half second to settle, and ended every race against it.

**Fix.** The time to settle is not renewed within 10 s of its having begun to catch up. Only a new link ends the races.

**Test.** `FlappingHomeTest`.

**Cost.** An honest home that catches up twice within 10 s may be left for a member that is cut off.

**Second reading.** The change was read for siblings and new faults, and none was found. No further test was written.
