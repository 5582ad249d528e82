# A retired key's COMMIT could pass for its successor's

An envelope with only COMMITs counts on the link's authentication. One that seemed to come after its quorum is set aside, and inspected later. The node then asked whether the lane's *present* connection had a key in use.
If the seat's next key had connected meanwhile, the replica took the retired key's envelope for the successor's. The signature check used to refuse it.

An envelope usually waits for 20 ms at most, so this took a replica that was stalled across the change of keys. No fork was built from it.

An envelope that was set aside is now dropped if the connection that brought it has a retired key. `KeyRetiredInMidFrameTest.norAreItsCommitsThatWereSetAside` fails without that.
