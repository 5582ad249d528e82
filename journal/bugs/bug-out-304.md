# OUT-304: with two mirrors, subscribers missed at random what a copy held

**Found by** a model that had not written the code, from a report against another system's client.

**How it showed.** A profile named a mirror of cold history and one of a copy. Of 20 equal subscribers, eight were told of a gap, and got none of the copy's 30 messages.

**Cause.** One random mirror's empty answer was taken for that of all.

**Fix.** `GapSearch` asks every mirror before a gap is reported, also those that have lately failed. [Mirrors as sources](../mirrors-as-sources.md) has the options and the cost.

**Tests.** `MirrorsAsSourcesTest#whatOneMirrorHoldsIsNoGapThoughTheOthersLackItOrAreDown`, and the simulator's `MIRRORS_COST_ONLY_TIME`.
