# GW-16: `__receipts` topics could not be read from one member

**How it showed.** With six members frozen, a consumer read a message, but not its receipt in 60 s.

**Cause.** Each fetch began the look-up anew and gave up after 5 s, and the look-up took longer.

**Fix.** `FetchHandler` keeps a look-up that it has not served for the next fetch of that offset. The look-up itself is faster since [GW-8](bug-gw-8.md).

**Tests.** `SlowReceiptTest`. `ReceiptsFromOneMemberTest` has the first case, on real processes, but now passes without this fix too.

**Cost.** None.

**A race in the test.** It froze six members once all were current, which does not show that the seventh holds the message. It now first reads the message from that member alone. This was found by reading, and was not seen to fail.

**Second reading.** By reading only: a kept look-up is used only for its own offset, and is dropped once it is served. Nothing was found.
