# OPS-705: an old publisher's messages are logged but never acknowledged (open)

**Found by.** A model that tested the operator's tools and had not written them.

**How it shows.** After the vote for level 3, `tally publish` of e5fc271fd failed with an unknown outcome, and its line was in the log.

**Cause.** A node takes any connection whose level its release speaks, whatever the level of the exchange.

**An attempt that is unfinished.** The client port refused every caller below the exchange's level, and said why. That also refuses an old tool's question for the status, on which `RollingUpgradeTest` relies after the vote, so that test failed. Refusing only slices would avoid this.

**Test.** `BadInputTest#nothingIsLoggedOfAnAppThatCouldVerifyNoAcknowledgement`, marked as expected to fail.
