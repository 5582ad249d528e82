# STORE-204: an odd answer of a store halted the node, or passed for an empty bucket

**Found by** a model that tested the disks and cold history and had not written them. It is also STORE-212, SPEC-3, SPEC-9 and REV-2.

**How it showed.** A rotten directory, a listing without a key, or an odd header ended the node after every start. A web page with the status 200 had it upload sound history again.

**Cause.** Each store translated only the exceptions that its author expected, and the library reads any page as a listing in which nothing is set.

**Fix.** `GuardedObjects` stands before every store, and turns whatever is thrown into an outage. A listing must say whether it is complete, and a read that it is a part. To demand `Content-Range` for that locked out a front end which drops headers, so the status 206 does too.

**Cost and limits.** Each call changes threads once.

**Test.** `UnrulyStoreTest.anOddAnswerIsAnOutage`.

**Sibling.** An answer without an end would have filled the heap. Any but an object's bytes is now refused beyond 4 MiB: `UnrulyStoreTest.soIsOneThatCouldFillTheHeap`.
