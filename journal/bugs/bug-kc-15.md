# KC-15: a group with live consumers was called `Empty` or `Dead` after a takeover

**Who found it.** A model that listed the known bugs, by reading.

**How it showed.** Until the first consumer had joined the new gateway.

**Cause.** Describing and listing ignored the consumers that are awaited.

**Fix.** Such a group is `PreparingRebalance`.

**The second half.** A consumer's own figure for its lag was too low while the gateway caught up, since a fetch gave the end from when reading began. The gateway now asks a quorum again each second while it is short of the known end, or while messages reach it a second later than they once did. That needs no agreement of clocks.

**Tests.** `ConsumerGroupTest#aGroupIsNotEmptyWhileItsConsumersAreAwaited`, and `FreshOffsetsTest#norWhileItCatchesUp`. Both fail without their fixes.

**Cost.** Up to 200 questions a second for a connection that is behind.
