# LIB-215: a group skipped the messages of an added partition

**Who found it.** A model that tested the library and had not written it.

**How it showed.** A slow subscriber joined with `end()` while another began the group, grew the topic and published. The slow one saved the end of the new partition, past 100 messages.

**Cause.** Whether a partition was added after the group began was judged by positions that had been read before the write.

**Fix.** `GroupPositions.afterResume` judges it by the table that the write replaces, and reading begins only from what that write has stored. See [one way to resume](../one-way-to-resume.md).

**Tests.** `LastingPositionsTest#aSlowReaderSavesNoLaterStartInAPartitionThatWasAddedAfterItsGroupBegan`.

**Cost.** The first message comes one write later.
