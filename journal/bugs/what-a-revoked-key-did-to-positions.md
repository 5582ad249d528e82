# What a revoked key had done to positions went unreported, or could not be undone

[The sixth promise check](../checks/the-sixth-promise-check.md) found two holes in [positions that belong to an app's name](../positions-that-last.md). `LastingPositionsTest` has a test for each, which failed before the fix.

**A cleared position was not reported.** Each position named the other keys that had written its table. A thief that commits the offset −1 leaves no position to name them.
After the revocation the app's reader started at the end, and skipped messages with no warning. The table now names those keys too, and they count for every position that it lacks.

The price is a warning for each new group or topic of an app whose earlier key is revoked, until its first save. A note for each cleared position would be exact, but the thief writes the table, and can leave notes out.
Looking only at the takeover would miss the usual order, in which the new keys are at work before the old ones are revoked.

**One message shut the app out for good.** A register checks that its last message has its name as the key, since two names can share a publisher ID by chance.
A thief that published anything else under that ID made every read fail with `SEQUENCE_CONFLICT`, also after the revocation. That held for the gateway's claim too.
Such a message now counts as an expired value once its key is revoked.

A thief's write with the highest session that the library allows was tried too, and did no harm.
