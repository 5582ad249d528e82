# KEYS-2101: after a recovery, made-up keys cost a reader milliseconds each (open)

**Found by** the author of [the chains of keys](../keys-from-the-readers-nodes.md), and listed by a model that tried to break them.

**Cause.** A grant after a recovery holds the seeds of the series that have ended, so that messages under a lost grant open. Any ID in such a series could be a lost grant's, and its chain takes 65,535 hashes, or about 6.5 ms.
Whoever may publish chooses that ID, and the client's one thread works each out.

**Options.** A tag in the salt would rule most IDs out at once, but the readers hold the seed and could forge it. A chain of two levels would cut the cost to 512 hashes, but an app would then hold two keys, and the grant's hash would have to prove both. Neither was built.

**Test.** `HandedKeysTest#madeUpKeysOfAnEndedSeriesCostAReaderLittle`, which is expected to fail.
