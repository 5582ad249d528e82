# KB-20: a flood whose tags are wrong for the followers holds messages up (open)

**Found by.** A model that listed the known bugs from the documents and the code.

**How it shows.** A liar relays many well-signed slices whose tag is right for the leader alone. Honest slices wait behind them.

**Cause.** `RelayWindows` paces only the slices whose tag the leader finds wrong. It cannot check the followers' tags, and each follower must check every signature.

No fix was tried.

**Test.** `UntaggedSlicesTest#soDoesAFloodWhoseTagsAreWrongForTheFollowers`, marked as expected to fail.
