# SEC-9: any app could read the checkpoints of a closed topic

**How it showed.** An app with no right in a topic made up a publisher ID and sent a FinalSequenceQuery. The proof gave it heights, counts, times, and the sequence numbers of its member's other apps.

**Cause.** A question about the app's own ID needed no right at all.

**Fix.** This one now needs the right to publish or to read. A former right does not count, or an app could follow the topic for ever. It loses nothing by that: its messages end with `FORBIDDEN`, with or without the proof.

**Test.** `ClosedTopicsCheckpointsTest`.

**Cost.** None.

**Second reading.** A former publisher could still follow the topic. Once its own slices were trimmed, a SequenceQuery or a resend brought it the latest checkpoint, for ever.
That proof now needs the right to read or to publish, and the app is told "forbidden" instead. `ClosedTopicsCheckpointsTest#aFormerPublisherCannotFollowTheTopicByAskingAboutItself` failed before.
