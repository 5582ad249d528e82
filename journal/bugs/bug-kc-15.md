# KC-15: a group with live consumers was called `Empty` or `Dead` after a takeover

**Who found it.** A model that listed the known bugs, by reading.

**How it showed.** Until the first consumer had joined the new gateway.

**Cause.** Describing and listing ignored the consumers that are awaited.

**Fix.** Such a group is `PreparingRebalance`.

**What remains.** A consumer's own figure for its lag can be too low while it catches up.

**Tests.** `ConsumerGroupTest#aGroupIsNotEmptyWhileItsConsumersAreAwaited`.

**Cost.** None.
