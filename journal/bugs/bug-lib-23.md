# LIB-23: the second of two `status()` calls said that no member answered

**How it showed.** Two calls at once, on four sound members, found four and none.

**Cause.** A node takes one status query of a connection at a time, and the client took `BUSY` for silence.

**Fix.** `StatusQueries` has one query under way for each group, and the calls that pile up share the next.

**Test.** `ConcurrentStatusTest`, on real nodes.

**Cost.** A call may wait for the one before it.

**Second reading.** By reading, a call that comes during a query gets the next one, and so never an answer from before it was made. It gets the views if any waiting call wants them. Nothing was found.
