# OPS-308: after changes of keys, an honest mirror's data was called forged

**Found by** a model that had not written the code, on real processes, and by another that read it (REV-306).

**How it showed.** After two of four members had changed their keys, a subscriber left an honest mirror for "damaged, forged or outdated data", in all its partitions.

**Cause.** A store has no anchors. The verifier calls such a proof outdated, and the reader took that for false.

**Fix.** An outdated range sends only its partition back to the members, and nothing is reported. The same holds for a branch that a recovery gave up. Within a gap the listener hears that the batches are of no use, since messages are then missed. [Mirrors as sources](../mirrors-as-sources.md) has the options and the cost.

**Tests.** `MirrorsAsSourcesTest#historyThatNeedsAnAnchorIsNotHeldAgainstAMirror`. Two tests of `MirrorReaderTest` had demanded the blame for a genuine batch, and now demand that there is none.
