# NEW-PROGRESS-4: a member on a narrow line fetched mostly copies while it caught up

It is a sibling of [NET-2](bug-net-2.md).

**How it showed.** In a model in which all peers' replies share a line of 20 Mbit/s, a returning member had 56 of 96 messages after twice the time that their bytes need.

**Cause.** `CatchUp` gave a partition to another peer after 1 s, and asked the same peer again after 2 s, however long replies took. So it asked for what was only queued, and the copies made every reply late.

**Fix.** It measures how long each peer's replies take, late ones included, and waits twice that, for 30 s at most. A partition stays with one peer for as long as f + 1 peers need, so liars cannot lengthen that.

**Test.** `CatchUpOnANarrowLineTest`. At 10, 20 and 100 Mbit/s the member now needs 1.45, 1.2 and 1.2 times what the bytes need. It was not run behind real shaped links.

**Cost.** For 30 s after slow replies, a query that really is lost is repeated later.
