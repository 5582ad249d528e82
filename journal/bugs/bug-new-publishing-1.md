# NEW-PUBLISHING-1: two governance commands of one client could share a slice

**How it showed.** It was found by reading. A slice of the governance log may hold only one long command, so members refuse one with two as not authentic, and that stops the client's commands for good. An enactment counts only if it is alone in its slice.

**Cause.** `Sequencer.take` gathered commands as it gathers messages.

**Fix.** Each command gets a slice of its own.

**Test.** `SequencerTest#commandsThatGatherGetASliceEach`.

**Cost.** Commands that are given at the same moment each pay a slice's overhead from the app's share.

**Second reading.** By reading, commands stay in order, and nothing else writes to the governance log through a publisher. The fix hid [LIB-21](bug-lib-21.md) from its test.
