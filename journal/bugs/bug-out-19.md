# OUT-19: a throttled bucket counted as damaged

**Found by** a model that tried other systems' bug reports on the product and had not written it.

**How it showed.** For 15 s, reads of segments got `503 SlowDown`. The node reported damage, stopped being ready, and fetched history from its peers.

**Cause.** Since [STORE-203](bug-store-203.md), an object counted as damaged if it kept failing while the stamp was served. But S3 throttles each prefix by itself. [OPS-1402](bug-ops-1402.md) mended that for recoveries only.

**Fix.** An answer that asks to try later is a `BusyStoreException`, and is always an outage. Pauses between the four tries would only have moved the limit.

Rot must still count. With bits flipped on its one drive, MinIO cut the transfer short if they were in the data, and answered 500 if they were in its own metadata. We had expected 503. By its source it gives that, with the code `SlowDownRead`, when too few of several drives can supply the object. So that code is left out, though we have seen it only from a stand-in.

**Limits.** A store that reports rot as plain throttling is taken to be failing, and raises that alert, until its operator deletes the object.

**Tests.** `ColdHistoryContract#segmentsThatAreThrottledWhileTheRestIsServedAreNotDamaged`, `UnrulyStoreTest#anAnswerThatAsksToTryLaterIsToldFromOneThatMayMeanRot`, and `ColdMinioTest#anObjectThatHasRottedOnTheServersDriveIsNotTakenForThrottled`, which flips a bit on MinIO's drive.
