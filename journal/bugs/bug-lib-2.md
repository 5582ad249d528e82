# LIB-2: after a fenced save, the next save erased confirmed positions and commits

Also GW-6.

**How it showed.** A reader saved, another process or a Kafka group saved another partition, and the reader's next save failed with `FENCED`.
The save after that was confirmed, and put the other partition back.

**Cause.** `SavedPositions` remembered all bookmarks when a write was issued, and kept them when it failed. The register then made a new
publisher, which took the register back and wrote the old map.

**Fix.** The remembered bookmarks are tied to the publisher that took the register over, and only that publisher writes on from them. Any
failure forgets both, so the next save takes over again and reads what is there. Saves that had piled up behind a failed one fail too.

**Sibling.** A save after `close()` did the same, with no failure at all. It now takes over again.

**Tests.** `SavedPositionsTest#aSaveAfterAFencedOneKeepsWhatTheOtherProcessSaved`, `#soDoesASaveAfterClosing` and `FencedReaderTest`, on real nodes.

**Cost.** A save after a failure costs a takeover: two quorum reads and one more write.

**Second reading.** By reading, a save that races with `close()` can only fail, and the next takes over again. No path writes on from remembered bookmarks with another publisher.

A further reading found that a commit can cross a first save: see [NEW-KAFKA-11](bug-new-kafka-11.md).
