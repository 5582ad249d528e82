# A save that the app's new keys had fenced never ended

**How it showed.** A subscriber of a group was cut off, and another process of the app, with keys of its own, saved twice. When the first came back, its save neither failed nor succeeded.

**Cause.** A publisher gives a slice up only on the proof of what holds its number. All keys of an app share the numbers of an app-wide ID, but the store's search compared the whole ID, keys included.
It found nothing, and the members sent only the latest slice, which proves nothing about an earlier number. With one write by the new keys the two are the same slice, and the tests had no more.
The fake store of serving's tests compared rows, as it should.

**Fix.** `Slice.skipAndTest` compares rows.

**Test.** `SavedPositionsTest#aSaveIsFencedAfterTheAppsNewKeysHaveSavedTwice`. It was `GroupSubscriberTest` that hung without the fix.

**Cost.** None.
