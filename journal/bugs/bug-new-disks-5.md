# NEW-DISKS-5: beyond 512 MiB of open blocks, tiny messages took many times their charge

**How it showed.** Once the open blocks had filled their room, the remaining partitions got a block at every archive pass. With the room cut to 256 KiB, tiny messages to 40 partitions of 128 rows took 22 times their charge,
where the shares allow for 2. At the real size it took some 20,000 such partitions in one group.

**Cause.** The charge must be a function of the chain, and whether a node's open blocks fitted was not.

**Fix.** Their sum has no bound of its own any more. It was there because a state file had to fit an array, which [ST-10](bug-st-10.md) ended. Each block is still bounded by its partition's rows, and those by the budgets.
To make up on the heap, a pass replaces each open block as it goes, where it used to hold all the old ones and all the new. A node starts only with a heap that holds a full group's: see [NEW-DISKS-14](bug-new-disks-14.md).

**Tests.** `OpenBlocksTest#soDoTheyHoweverMuchTheOpenBlocksTake`, which is the reproducer under a new name, and `#aCrashAnywhereInAPassLosesNoOpenBlock`.
`#everyOpenBlockIsBoundedByItsRows` replaces the test of the bound that is gone. Nothing was run at the real size.

**Cost.** By calculation, open blocks of 128 rows in 50,000 partitions take 1.35 GB of heap, where the most was 1.1 GB during a pass. Each state file then has as much, so passes are slower.
Honest publishers' rows add up to 168 bytes each, which the sizing guide's 500 bytes a row cover.

**Second reading.** By reading, a block is swapped early only if it holds all that it replaces, a jump meanwhile drops it, and the journal stays until the state file is durable.
With every block swapped early, `#aCrashAnywhereInAPassLosesNoOpenBlock` failed, as it should. The test of each block's bound is as strict as the new rule. No fault was found.
