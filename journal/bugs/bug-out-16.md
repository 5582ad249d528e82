# OUT-16: new keys for the bucket were not used, and `doctor` said that the store was well

**Found by** a model that tried other systems' bug reports on the product and had not written it.

**How it showed.** Uploads still failed 70 s after the file of credentials was rewritten. `doctor` read the new file, printed `ok`, and exited 0.

**Cause.** The node read the file once, and `doctor` tested the files in place of the running node.

**Fix.** `BucketKeys` reads the file at each request, and keeps the last good keys while it is of no use. The node says at `/ready` whether its last upload or request failed, or it has no store at all. `doctor` reports that even if its own trial passes, which also covers a changed endpoint or seal, and a file that is mounted by itself.

**What was weighed.** The node could make the trial for `doctor`. But that would be a request that writes, on a port that has no login.

**Cost and limits.** One small file is read for each request. After an outage, `doctor` fails until the node's next request has succeeded.

**Tests.** `BucketKeysTest` and `DoctorTest#aStoreThatWorksFromHereIsNotWellUnlessItWorksForTheRunningNode`.
