# KC-6: a stalled MirrorMaker passed for one that had finished

**Found.** A model that read the documents and the code found it.

**Cause.** The guide took an end that no longer changes for a whole copy.

**Fix.** It compares the old cluster's ends with the offsets that MirrorMaker has stored, which it does only for acknowledged records.

**Cost.** The check can take a minute.

**Test.** `tools/kafka-programs mirror`, which takes its settings from the guide, and makes that comparison.
