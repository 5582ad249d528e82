# STRESS-205: one `tally subscribe --group` saved fast enough to fill its member's registers

**Who found it.** A model that tested the limits and had not written the code.

**How it showed.** At 500 lines a second, its saves took 38 KB a second. By calculation, that fills the guide's allowance in 12 days.

**Cause.** It saved after every poll, and every save is kept for 30 days.

**Fix.** It saves once a second at most, and when it ends.

**What remains.** Registers still grow with 30 days of saves, so `--share`, or an app that saves after every poll, can use up its room. It [no longer stops other apps](bug-core-206.md). The cure is for nodes to drop superseded writes, which is compaction.
Saves cannot go to the brief registers, where a dead reader's last one would expire. Nor can the library space them out: an app that awaits each save, as the guide's sample does, would read 500 messages a second at most, and could fall behind for good.

**Tests.** `FencedReaderTest#theCommandSavesOnceASecondAndAtItsEnd`.

**Cost.** After `kill -9` it prints its last second again.
