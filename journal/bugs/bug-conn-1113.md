# CONN-1113: kafkajs's start was never noted

**Who found it.** A model that tested the fix of [GW-805](bug-gw-805.md) and had not written it.

**How it showed.** A kafkajs group without a commit skipped 66 records when its gateway was killed.

**Cause.** It fetches on a connection of its own, and the gateway looked for the fetch on that of the look-up.

**Fix.** For clients that give no name, a fetch on any connection of that host and client ID counts.

**Test.** `StartWatchTest#aClientMayFetchOnAnotherConnection`.

**Cost.** None.
