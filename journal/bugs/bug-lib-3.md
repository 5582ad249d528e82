# LIB-3: `Start.earliest()` skipped expired messages and reported no gap

**How it showed.** A subscriber began at `earliest()` in an empty partition and was disconnected. Two messages were published and expired. It went on after them with no `Gap`.

**Cause.** `Cursor` excused every trim for as long as it had read no batch, however long ago the subscription had begun.

**Fix.** `earliest()` is a landmark like the others. It is fixed at the newest proven trim point before `subscribe` completes, and `Cursor` has no exception any more.
It needs no quorum (P5), because a trim point that is too old only brings a gap.

**Test.** `EarliestGapTest`.

**Cost.** Such a start first asks every member for its checkpoint, which takes 2 s without a quorum. `subscribe` completes only once a member has answered.

**Second reading.** By reading, the start is pinned before `subscribe` completes and survives a pause. A liar that answers first can cause a gap for what expired before the start, and cannot hide one.
