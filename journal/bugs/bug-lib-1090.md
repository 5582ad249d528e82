# LIB-1090: a lying home could hide a growth by outlasting a request

**Who found it.** A model that tested the client and had not written it, [by reading](../checks/testing-confirmed-topics.md).

**How it showed.** In a test, an app reached only its home for 45 s, and the home hid a growth. After 30 s the app placed its keys by the old count of partitions.

**Cause.** `GrowthWatch` waited for f + 1 members or for the confirmed end of the governance log, and took the search's `UNAVAILABLE` for that end.

**Fix.** It asks again until one of the two has come.

**Test.** `MissedGrowthTest#aHomeCannotHideAGrowthFromANewClient`.

**Cost.** While group 0 has no quorum, a new client that reaches only its home sends no message with a key.
