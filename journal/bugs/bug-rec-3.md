# REC-3: an oversized lock in a report wedged a partition, or spoiled the rebuilt nodes' copy

**How it showed.** A liar reported a partition's true batches as one lock of over 16 MiB. As a base, no view could start from it. If its proof was the real certificate, nodes that enacted on an empty
folder stored one range that nobody could decode.

**Cause.** On the network the size of a frame bounds a lock. In a report nothing did.

**Fix.** `NodeReport.Claim.verify`, which both the planner and `enact` use, refuses a lock with more bytes than one certificate may cover. No honest node has one.

**Siblings.** A liar that alone holds a trimmed partition can supply a trim point, and stop before the checkpoint that proves it. I left that as it is. An honest node that was still catching up supplies just the same,
and its batches would be lost if such a supply did not count. By reading, a reader from before the trim point then waits for the new log's next checkpoint. A test has since shown more: see [NEW-CORE-16](bug-new-core-16.md).

**Test.** `OversizedLockInAReportTest`.

**Cost.** None.

**Second reading.** By reading only. Nothing more was found.
