# KB-20: a flood whose tags are wrong for the followers holds messages up (open)

**Found by.** A model that listed the known bugs from the documents and the code.

**How it shows.** A liar relays many well-signed slices whose tag is right for the leader alone. Honest slices wait behind them.

**Cause.** `RelayWindows` paces only the slices whose tag the leader finds wrong. It cannot check the followers' tags, and each follower must check every signature.

**An attempt.** The leader paced every relayed slice, whatever its tag. The marked test then passed. But an honest home's bursts waited in the same way, and what exceeded 2 MiB was dropped and had to be sent again.
In memory, with syncs of 10 ms, 1,000 slices of 1 KB for one leader took 107 ms in place of 43, and 2,000 took 821 ms in place of 72. That brings the bug's delay to every backlog, with no liar, so it was left out.
To count signatures in place of slices would spare most bursts, since the slices of one request share one. That was not tried.

**Test.** `UntaggedSlicesTest#soDoesAFloodWhoseTagsAreWrongForTheFollowers`, marked as expected to fail.

**A second look** is in [the page on turns](../turns-credits-and-first-messages.md#kb-20-stays). A [third](../an-overload-in-which-moving-gains-nothing.md#the-misses) has the design to build.
