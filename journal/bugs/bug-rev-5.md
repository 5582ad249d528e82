# REV-5: a shared group undid a confirmed reset

**Who found it.** A model that reviewed the design. Another showed it on real processes.

**How it showed.** An operator reset the offset to 10 while `tally subscribe --share` ran. Its next save made that 101, without a word.

**Cause.** The fence covered the whole register, which the group's subscribers write in turns. So they had to treat it as passing.

**Fix.** `SaveFence` fences each partition by the position that the reader resumed from. A subscriber whose position has been moved leaves the group with `FENCED`. See [one way to resume](../one-way-to-resume.md).

**Tests.** `FencedReaderTest#aResetStopsASubscriberThatSharesTheTopic`.

**Cost.** A reset stops the subscriber that holds the partition, as it stops a lone reader.
