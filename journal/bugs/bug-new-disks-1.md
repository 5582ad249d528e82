# NEW-DISKS-1: two failed reads at a start made a node forget its last votes, and not know it

**How it showed.** In the store's rig, a device failed two reads in a row and then worked. If they were of the last frame, the start cut that frame off as torn, without amnesia, so the node could vote twice (P7).
If they were of an earlier frame or a state file, it cut off or deleted good data and started with amnesia.

**Cause.** The fix of [ST-3](bug-st-3.md). The replay took a failed read for wrong bytes. `JournalScanner.lossAfter` then read the place again to learn whether it was unreadable, and it no longer was.

**Fix.** The scanner remembers where a read has failed. And before a start destroys anything it writes the marker of the loss, which shows that the device works, and looks at the damage again. If that is gone, it takes
the marker away and refuses to start, saying that nothing is lost. The next start has everything.

**Siblings.** Archive passes and moves: [NEW-DISKS-2](bug-new-disks-2.md).

**Tests.** `PassingReadFailureTest#aStartNeverForgetsAVoteWithoutKnowingIt` and `#norDoesItLoseAnything` let the failures begin at each of a start's first 40 reads. No real device was made to fail.

**Cost.** Such a failure costs one more start. A device that takes writes and still fails the read is believed.

**Second reading.** By reading only, a start that refuses has cut no frame and deleted no state file, and leaves an earlier start's marker in place. Nothing was found.
