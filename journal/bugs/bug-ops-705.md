# OPS-705: an old publisher's messages were logged but never acknowledged

**Found by.** A model that tested the operator's tools and had not written them.

**How it showed.** After the vote for level 3, `tally publish` of e5fc271fd failed with an unknown outcome, and its line was in the log. A job that runs again after each failure would log it each time.

**Cause.** A node took slices on any connection whose level its release speaks, whatever the level of the exchange.

**Fix.** A node drops every publish on a connection below the exchange's level, also on one from before the vote. It answers once, with a blank header of that level. That is the only message on which the released library says that it is too old.

**Attempts that failed.** The client port refused every such caller. That also refused an old tool's question for the status, and `RollingUpgradeTest` failed.
A second one refused only the slices. The old library then named no cause, because no refusal of a slice has a text, and the same test failed for that.
A third closed the connection, and refused that app's next greeting with a reason. The library moves on to another member instead, and reports each member only once.

**Cost.** None. A message that a node has taken before it learns of the vote is still logged, and ends with an unknown outcome, which is true.

**Test.** `BadInputTest#nothingIsLoggedOfAnAppThatCouldVerifyNoAcknowledgement`.
