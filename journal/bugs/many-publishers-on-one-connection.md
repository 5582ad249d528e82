# A client with many busy publishers could stall for good

**How it showed.** One gateway with 32 idempotent producers acknowledged nothing after 11 s of a rising load. The nodes were idle, and the gateway allocated 4 GB a second in sending slices again. Nothing was lost.

**Cause.** Each publisher may have 4 MiB unanswered, and a client's publishers share one connection. That was closed once 64 MiB waited for it. The next connection was given all unanswered slices at once, and was closed in turn. 073fec630 has the same rule.

**Fix.** The link decides, and counts only what waits beyond twice the unanswered slices.

**Tests.** `ClientLibraryTest#manyPublishersOfOneClientMayHaveMoreUnderWayThanAConnectionQueues` had not ended after nine minutes with the old limit. `UnreadLinkTest` shows that a member that does not read is still left.

**Cost.** A connection can hold twice its client's unanswered bytes more than before.
