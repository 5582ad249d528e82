# SEC-1: two silent name servers kept the other five members from reconnecting

**How it showed.** It was also found as OPS-2. With the lookups of two members timing out, a restarted node stayed cut off, and the exchange halted.

**Cause.** All lookups in a process shared four threads and one unbounded queue. Each redial of a dead peer added another, and honest names waited
behind them beyond the deadline for a handshake.

**Fix.** Each host has at most one lookup in flight, on a thread of its own, and later callers join it. A host whose lookup fails, or takes over a
second, keeps its last address. Callers wait for a minute at most.

**Siblings.** Clients, the links to a parent group and `Listener.expectCallsFrom` use the same resolver.

**Test.** `SilentNameServersTest` in `broker/node`, on real nodes, and `ResolverTest`. The longer reproducer of the same name in `testing/acceptance`
is left out.

**Cost.** One blocked thread for each silent host. After a host has moved, a dial may try its old address while the lookup is slow.

**Second reading.** With four threads and no joining of lookups, `ResolverTest` fails. A search found no other lookup of another member's host in a running node or client.

**Without the fix.** With the old four threads and their queue put back, `SilentNameServersTest` failed: the restarted node stayed cut off. With four threads and no joining, but the last address still kept, it passed once.
