# NEW-KAFKA-8: the next gateway did not know that a new epoch's numbers might hold the earlier epoch's records

**How it showed.** By reading, and then on real processes. After a restart a new epoch goes on under the earlier one's numbers ([NEW-KAFKA-1](bug-new-kafka-1.md)). That gateway died too, and slices that a member had kept took the numbers.
The third gateway called the first batch out of order, at which librdkafka stops. By reading, it would also have logged the next batch ahead of that one, and acknowledged the first without logging it once the kept slices were trimmed.

**Cause.** Only the running gateway knew that it was undecided who had those numbers, and it forgot that at any error but a conflict.

**Fix.** Such a run is stored as *contested*, and stored again when its first slice is proven to be logged. Until then any gateway sends nothing else under it, and compares again after a conflict. Numbers that were used and trimmed count as a conflict.

**Test.** `RenumberedBatchTest#theNextGatewayKnowsThatThoseSlicesMayHaveTheNewEpochsNumbers`. It needs slow disks to show the bug, and passes whatever the timing. The case with trimming has no test.

**Cost.** That first batch takes one more write of the claim. An entry of the handover log has one more byte.

**Second reading.** By reading, the test was followed for a gateway that dies before it stores the run, before it sends, while its slice races the kept ones, and after that is logged. Each gives the log that it expects.
