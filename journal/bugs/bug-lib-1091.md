# LIB-1091: a reader with a wrong clock ended a doubt about its positions

**Who found it.** A model that tested the core and had not written it, by reading.

**How it showed.** In a test, a revoked key had written a group's positions. A reader whose clock was 40 days behind went on in one topic. The next reader then started at the end of another topic, where it should have stopped.

**Cause.** A position that may have expired or been cleared stays in doubt for 30 days. The reader's own clock dated that doubt, and judged its age.

**Fix.** `PositionStore` takes both dates from a quorum of the registers' nodes, or from a certified write.

**Test.** `CommandsWithAWrongClockTest#aDoubtAboutPositionsIsNotDatedBack`.

**Cost.** One more round trip to read a table that has had a loss or another key. A gateway goes by its last write, so there a doubt can last a day longer.
