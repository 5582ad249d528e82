# NEW-DISKS-9: a move put bytes that it had misread in place of a good block

**How it showed.** In the store's rig, one read brought wrong bytes and no error while a block was being moved. The copy was damaged and the good original was freed, so only peers had those batches.

**Cause.** A move copied a block with its checksum, and did not check it. The second look of [NEW-DISKS-2](bug-new-disks-2.md) was only for reads that failed.

**Fix.** A move checks the checksum, as an archive pass does. A wrong one counts as a failed read, so the block is read again once the new file is durable, and the original stays if it is sound then.

**Test.** `PassingReadFailureTest#aMoveDoesNotPutBytesThatWereMisreadInPlaceOfGoodOnes`.

**Cost.** One more checksum of what is moved. A block that is really damaged moves as an empty one.

**Second reading.** By reading only: a block that reads wrongly once is copied as an empty one, and then read again, so its original stays. No fault was found.
