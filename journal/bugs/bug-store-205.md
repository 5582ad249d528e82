# STORE-205: a hanging store kept a node from stopping

**Found by** a model that tested the disks and cold history and had not written them.

**How it showed.** MinIO froze during an upload over TLS. The node never came back under its next keys, and SIGTERM did not end it.

**Cause.** The node waited for threads that were in a write without a timeout.

**Fix.** `GuardedObjects` runs each call on a thread that may be left behind, and the caller waits two minutes at most. Closing it ends all waits. Another HTTP client would not have helped a hung mount.

**Cost and limits.** Up to 128 threads can stay behind, each with its segment.

**Test.** `UnrulyStoreTest.aCallEndsAtItsDeadline` and `closingEndsTheCallsThatWait`.

**Sibling.** A peer's query that hung in the store held up its reads of the disk, and then made it rest for as long again. Such queries now wait in a line of their own: `PeerReadPoolTest`.
