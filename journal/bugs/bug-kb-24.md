# KB-24: tiny messages fill the disks within the shares (open)

**Found by** a model that listed the known bugs from the documents and the code.

**Cause.** A stored block costs about 2.5 KB and its table of rows, and is closed as soon as its batches weigh as much. So history can take twice its charge, and files that expire unevenly can double that.

**Why it stays.** How many blocks there are depends on when each node makes its archive passes. A charge must follow from the log alone, so it could only assume the worst, and would halve every share for small messages that in busy partitions cost hardly more than their size.
Keeping blocks open for longer would multiply the heap that liars can fill. Neither was built.

**Test.** `OpenBlocksTest#tinyBatchesAreChargedWhatTheyTake` is marked as a known bug.
