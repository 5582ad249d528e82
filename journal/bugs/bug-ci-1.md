# CI-1: `kcat -L` now and then had no metadata within 5 s

**How it showed.** `KafkaClientsTest#kcatProducesConsumesAndFetchesAReceipt` failed once, while the gateway's home tampered and another member was frozen.

**Cause.** A route gives a handshake longer to itself after each connection that brought no progress, up to 10 s. Closing a subscriber closes the route's connections, and those counted
as fruitless. So after a few short consumers, `listTopics` waited up to 10 s whenever the frozen member's turn came. With scripted members, that pattern gave listings of 11 to 12 s.
The one failure on real nodes was not reproduced, so this is its likely cause. [LIB-8](bug-lib-8.md) could add 2.5 s.

**Fix.** Giving up a sound connection by choice resets the count, and so does progress in the governance log.

**Test.** `ShortLivedSubscribersTest`. `KafkaClientsTest` is unchanged, and passed once on the fix.

**Cost.** None.
