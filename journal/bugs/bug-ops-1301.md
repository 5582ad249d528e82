# OPS-1301: metrics showed a newcomer under its predecessor's name

**Found by.** A model that tested the fixes of the disks' shares and had not written them.

**How it showed.** After a member was replaced, the other nodes' metrics showed the newcomer's share under the leaver's `peer` label, until they restarted.

**Cause.** `Meters.about` took the name from the roster with which the node started, and a meter's labels never change.

**Fix.** Meters are tagged by seat, and each scrape puts the latest roster's names in. To register them anew at each change would have touched every class that owns one.

**Cost.** A seat's counters go on from its predecessor's values. The alerts use only their increase.

**Test.** `RosterChangesTest#aNodeThatHasRunThroughItAllNamesTheNewcomerInItsMetrics`.
