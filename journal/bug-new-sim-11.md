# NEW-SIM-11: questions that wait through a long outage keep a node busy

It is open, and no fix has been tried.

**How it shows.** On 617b77c9, seeds 8100108 and 8100481 reach the simulator's limit of five million events, after more than three minutes of storm. So does 8400033 with `--losses --registers --expiring-ids`, which was not examined.
No check of the log had failed by then.

**Cause.** In samples of the first two runs, about seven events in ten came from reads that a node tries again on a short timer. The trace is full of publishers' questions for their sequence numbers, at a rate that grows for as long as the
outage lasts. So it seems that a node polls each question that it cannot answer yet, and that those pile up. What that costs a real node has not been measured.

**Test.** `FailingSeedsTest#questionsThatWaitThroughALongOutageCostLittle`, which is the second seed, and is marked as expected to fail. The limit is unchanged.
