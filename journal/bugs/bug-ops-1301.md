# OPS-1301: metrics show a newcomer under its predecessor's name (open)

**Found by.** A model that tested the fixes of the disks' shares and had not written them.

**How it shows.** After a member was replaced, the other nodes' metrics showed the newcomer's share under the leaver's `peer` label, until they restarted.

**Cause.** `Meters.about` takes the name from the roster with which the node started, and a meter's labels never change.

**A fix that was not tried** is to tag meters by seat, and put the present name in at each scrape.

**Test.** `RosterChangesTest#aNodeThatHasRunThroughItAllNamesTheNewcomerInItsMetrics`, marked as expected to fail.
