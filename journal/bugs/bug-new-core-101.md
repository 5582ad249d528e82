# NEW-CORE-101: a lying leader and a leap of the clocks cut a brief retention short (open)

It is what [ageing in strides](../ageing-in-strides.md) left. The threat model named it, but it had no test and was not among the known issues. It drops acknowledged messages before their retention has passed, against P1.

**How it shows.** A topic keeps 60 s. Its leader dates each batch two seconds further ahead, until it is 28 s ahead, and then all clocks leap by as much. The first message is trimmed after 44 s.
Without the leap it stays for 112 s.

**Cause.** `Ageing` discounts only the longest step between two batches. Voters must accept a time that is 30 s off, so the leader can spread a leap over steps that look usual. From a retention of 8 minutes on, a further minute of spare time covers that.

**What would fix it.** That minute could be added to every retention. It makes one of 20 s about four times as long, on every disk and at all times. It was not tried.

**A story that did not show it.** With a retention of 120 s and the same leap, the message was kept long enough. The spare time and the wait for the message's first checkpoint probably covered the 28 s.

**Tests.** `WrongClocksTrimNothingEarlyTest#aLeapThatALyingLeaderHasSpreadOverEarlierBatches` is marked as expected to fail. `#thatTakesBothTheLeapAndARetentionUnderEightMinutes` has the two controls.
