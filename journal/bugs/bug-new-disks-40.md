# NEW-DISKS-40: a node under its disk reserve never freed expired messages

**How it showed.** A tester of the operator's tools found it on real processes, with real full disks. One node fell under its reserve while the others logged a few more records. It still held 1.5 GB long after they had trimmed all of it, and stayed out until it was given space by hand.
The same befell the first of four disks to fill, after the members had shortened the retention to make room. Nothing was lost.

**Cause.** Such a node refuses every range that holds a record. But it trims only by the checkpoints in its own log, and in a topic that stays in use those follow records. So it could not trim without room, and had no room without trimming.

**Fix.** It takes a range that frees at least twice its own size, either by a checkpoint in it or by a jump to the peer's trim point. Both are certified, so a liar cannot use the reserve up with them.

**Test.** `FullDisksTest#aNodeThatIsFullAloneFreesWhatHasExpired` and `#oneThatIsFarBehindDoesSoOnceAllThatItHoldsHasExpired`. Both failed before. The tester's two scripts pass on real full disks now.

**Cost.** The range is written before the space is freed. It is at most 2 MiB from each peer at a time, unless one batch is larger. A node that has missed much still waits long: see [NEW-DISKS-41](bug-new-disks-41.md).
