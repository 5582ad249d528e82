# NEW-CLIENT-37: a saved start at a later time gave earlier messages after a restart

**How it showed.** A tester of the clients found it on real processes, with no fault. `SavedPositions.resume` was given a time an hour ahead. After a restart the reader got a message from before that time.

**Cause.** The start was saved as an offset, which for a time that the log has not reached is the end of the log.

**Fix.** A bookmark can hold a time. To save nothing would not do: an app that starts from "now" would then skip what came between two runs.

**Test.** `SavedPositionsTest#aStartAtATimeThatIsYetToComeHoldsAfterARestart`, which failed before the fix.

**Cost.** Bookmarks have a third kind, 8 bytes longer than a bare offset. A Kafka consumer of that name still starts at the offset.
