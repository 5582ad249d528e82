# OPS-203: once a member was replaced, nobody could sign the last recovery again

**Found by.** A model that tested the operator's tools and had not written them.

**How it showed.** `sign` said that the files did not lead to the plan, and `tally` then refused changes of the roster.

**Cause.** Files were found by the seats' present names, so the leaver's report and approval were missed.

**Fix.** `RecoveryFolder` reads a seat's file under the latest of its names that has one. Signatures are judged as before.

**Test.** `SigningAgainTest.alsoAfterASignerHasBeenReplaced`.
