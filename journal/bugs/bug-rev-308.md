# REV-308: a slow mirror could cost a reader messages that the members had

**Found by** a model that read the code. The tests below first showed it.

**How it showed.** A reader from the earliest message met slow mirrors, and was told of a gap. Another stayed for minutes with a mirror that was slower than the log grew.

**Cause.** A mirror kept a partition for 0.2 MB a second, whatever the topic's rate and retention.

**Fix.** `MirroredBacklog` returns to the members once it has lost half a minute against the log, and a minute before they may drop its place. It learns the retention from the member's last checkpoint. [Mirrors as sources](../mirrors-as-sources.md) has the options and the cost.

**Tests.** `MirrorsAsSourcesTest#aSlowMirrorCostsNoMessageThatTheMembersAreAboutToDrop` and `#aReaderLeavesAMirrorThatIsSlowerThanTheLogGrows`.
