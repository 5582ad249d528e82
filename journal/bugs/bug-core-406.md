# CORE-406: on a slow line, the receipt of a message in a large batch could not be fetched

**Found by** a model that tested the core on real processes and had not written it.

**How it showed.** Over 500 kbit/s, `tally receipt` failed for a message of 1 MB, whatever its timeout.

**Cause.** A further member was asked every 400 ms, so all sent the batch over the one line, and every copy outlasted the minute that a frame may take.

**Fix.** No further member is asked while f + 1 answers are arriving, and those get [ten minutes](bug-core-407.md).

**What else was considered.** Waiting for a single one. A liar could then hold up every look-up by trickling.

**Tests.** `SlowLookUpTest#aLongBatchIsFetchedFromNoMoreMembersThanMustIncludeAnHonestOne`.

**Cost.** None.
