# CI-10: a reader left a stale member as frozen, and the test of that lie failed

**How it showed.** `LiesOnProcessesTest#clientsCatchAStaleHomeAndATamperingOne` failed in 7 of 13 runs while one node after another was stopped for 0.1 to 0.7 s, as on a
busy machine. Without those stops it passed 6 of 6.

**Cause.** The test was wrong. Its reader must leave a member that withholds news, and report it as `STALE`. But if that member also misses a ping, for which it has a tenth of a second,
the reader reports `FROZEN`. That is right, and the reader gets every message either way.

**Fix.** A trial in which the reader found its member frozen is repeated with a new reader. Every reader must still get every message once, and the first that does not find
the member frozen must report it as stale. No limit or workload changed.

**Cost.** None.
