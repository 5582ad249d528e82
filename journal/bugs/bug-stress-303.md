# STRESS-303: an app with the old library was told to check its network

**Found by** a model that ran the previous release's README against a new exchange, and had not written the code.

**How it showed.** The sample failed with "this app cannot reach customs, north-port, ... If those are up, see that it may connect to their client ports". A gateway said that the exchange "may have no quorum". The libraries of both e5fc271fd and 073fec630 do so against level 4.

**Cause.** The nodes' refusal names the level, and the library hands that to its `MemberListener`, so the commands print it. But the error of a call was made only from which members were missing, and not from why. An app without a listener never saw the reason.

**Fix.** A refusal for the release is now a fact of its own, `Network.Receiver.onOtherRelease`. Once more than f members have given one, errors quote them in place of the advice about ports, and the listener is told. By default that logs a warning, so a gateway shows it too. Fewer members change nothing, or two liars could send an operator to upgrade in an outage.

**What cannot be mended.** The two released libraries build that error from member names alone, so nothing that a node says can reach it. A refusal in the handshake was weighed: it ends in the same `onClosed`, and would take `tally status` from the old release too. So for them the node logs which app it has refused and why, and the changelog and the deploy guide quote their error.

**Test.** `RollingUpgradeTest` runs this library against a made-up next release, and demands the level in the error and in one warning. It failed twice on the way, since two wrappers, `DeliveryJoiner` and `GuardedListener`, passed the new call to its default.
