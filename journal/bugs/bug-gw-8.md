# GW-8: with the app's own member down, a gateway needed minutes to take over

**How it showed.** With 80,000 recent runs and the app's home down, a default producer's send expired 153 s after the gateway's restart.

**Cause.** The successor read up to 1,000 pages of the handover log one by one, and `BatchLookup` asked the home first each time and waited 400 ms for it.

**Fix.** A look-up begins with the members that have just been heard from. The pages are read 16 at a time, which also bounds what a member costs that answers all but these questions.

**Sibling.** `__receipts` topics use the same look-up.

**Tests.** `ReceiptsWithTheHomeDownTest`, in the simulator, and `HandoverLogTest#aSuccessorReadsManyPagesInFewRoundsAndKeepsTheirOrder`. The first case, `TakeoverWithHomeDownTest` on real processes, was run again and passed. It is too long to keep.

**Cost.** None.

**Second reading.** By reading only: the pages keep their order, and a page that cannot be read fails the takeover, which is tried again. The bound on their number could drop a run that was still needed: see [NEW-KAFKA-14](bug-new-kafka-14.md).
