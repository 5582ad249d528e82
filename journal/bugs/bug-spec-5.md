# SPEC-5: a name's second address was never tried if the first accepted and then failed

**Found by** a model that tested against outside specifications and had not written the code.

**How it showed.** A gateway made 80 connections to a load balancer with no node behind it.

**Cause.** Only a failed connect counted, and the search began at the first address again.

**Fix.** Any connection that ends before it has opened counts against the address that it used, and the search goes on from the next.

**Tests.** `ResolverTest#anAddressThatAcceptsAndThenFailsGivesWayToTheNext`.

**Cost.** A handshake that the caller gives up also moves it on. An address that accepts and stays silent would otherwise be kept.
