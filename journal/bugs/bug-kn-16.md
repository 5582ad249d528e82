# KN-16: a slow mirror kept a reader from ever reading a briefly kept topic

**Found by** the simulator's seed 32000971.

**How it showed.** A mirror answered each request after 9 s, with nothing. The topic's 4.5 s had passed by then, so the reader jumped, asked the mirror again, and never read a message.

**Cause.** Each jump to a trim point ended the mirrors' rest.

**Fix.** No mirror is used for messages that the members may drop within a minute. And `GapSources` remembers what each mirror has said of a gap until a member delivers again, so a moving trim point brings no new round. [Mirrors as sources](../mirrors-as-sources.md) has the options and the cost.

**Test.** `MirrorsAsSourcesTest#slowMirrorsDoNotKeepAReaderFromATopicThatIsKeptForSeconds`. The seed itself means something else now.
