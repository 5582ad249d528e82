# STRESS-203: a subscriber silently missed its partitions beyond 16,384

**Found by** a model that tested limits on real processes and had not written the code.

**How it showed.** A subscriber of 16,400 partitions got nothing from 16 of them, with no error, and `isHeldUp` was false.

**Cause.** A connection takes 16,384 subscriptions, and the client retried the refusal for ever. `isHeldUp` listed the known reasons for silence, and took all else for health.

**Fix.** A subscriber takes a further route for each 16,383 partitions of a group, which leaves room for the governance log. `isHeldUp` is now false only if a member has taken on every partition, has refused none for 2 s, and is not silent.

**Tests.** `UnservedPartitionsTest`.

**Cost.** Further connections for such wide subscribers. `isHeldUp` is also true for a moment at the start and at a change of member.
