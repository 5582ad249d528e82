# LIB-23: the second of two `status()` calls said that no member answered

**How it showed.** Two calls at once, on four sound members, found four and none.

**Cause.** A node takes one status query of a connection at a time, and the client took `BUSY` for silence.

**Fix.** `StatusQueries` has one query under way for each group, and the calls that pile up share the next.

**Test.** `ConcurrentStatusTest`, on real nodes.

**Cost.** A call may wait for the one before it.

**Second reading.** The change was read for siblings and new faults, and none was found. No further test was written.
