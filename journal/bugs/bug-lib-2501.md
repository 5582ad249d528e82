# LIB-2501: a thin line to the only copy made a gap

**Found by** a model that read the fix of [OUT-304](bug-out-304.md), and had not written it.

**How it showed.** On a line under 0.4 MB a second, or after two broken connections, a reader was told of a gap for all the rest of a copy.

**Cause.** A request of 4 MiB had ten seconds in all, and a mirror's second failure within a minute ended the search there, in every partition.

**Fix.** Each 256 KiB that arrives renews the time of all requests on the connection. After a failure in the midst of its service, or over another partition, a mirror is asked again until it has wasted half a minute. A false range costs only its own batches.

**Tests.** `MirrorsAsSourcesTest#theOnlySourceMayLieBehindAThinLine`, `#aDamagedPartitionOrABrokenConnectionCostsNoOtherMessages`, and for the bound `#aMirrorThatBreaksEveryConnectionAfterOneBatchIsGivenUp`.

**What remains.** One range must still cross the line in ten seconds.
