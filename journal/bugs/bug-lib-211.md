# LIB-211: a shared group that started at a time hid a gap

**Who found it.** A model that tested the library and had not written it.

**How it showed.** With `--since 1h --share`, ten expired messages were passed in silence.

**Cause.** The start was saved with the first kept offset as the place where that time lay, and no gap is reported below that place.

**Fix.** If the trim point is not older than the time, the offset 0 is saved with it.

**Tests.** `LastingPositionsTest#aGroupThatStartsAtATimeIsToldWhatHasExpiredSince`.

**Cost.** One more question for each partition. A Kafka consumer of that group finds the offset out of range, which is its form of a gap.
