# NEW-DISKS-21: `sign` sent the only holders of a topic to an empty folder, where a supply would have saved it

**How it showed.** In a test, written after reading the fix of [NEW-SIM-9](bug-new-sim-9.md), which had caused it. Two members alone held a topic's creation and an acknowledged message, and had not yet run `supply`.
The plan called them strayed, so `sign` would have told them to report from an empty folder. After that no report shows what they hold, and nothing asks for their supply (P1).

**Cause.** A topic counts as lost until its creation has been supplied, and every holder of a lost topic was strayed.

**Fix.** A member that proves more of the governance log than is kept is asked for its supply instead.

**Sibling.** Another member may hold the creation. So `sign` now names strayed members only once every other has supplied, or is named with `--without`. It refuses in the same cases as before.

**Test.** `RecoveryTest#butNotOneThatHasYetToSupplyTheTopicsCreation`, which failed before the fix. The order of `sign`'s errors has no test of its own.

**Cost.** None.

**Second reading.** By reading, a liar gains nothing by proving more of the governance log, since it must then supply that or be named. But the creation may also lie in another group's copy, which `sign` asked for too late: see [NEW-DISKS-23](bug-new-disks-23.md).
