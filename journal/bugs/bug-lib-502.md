# LIB-502: `tally subscribe` saved an offset beyond the end again

**Who found it.** A model that tested the fixes of saved positions and had not written them.

**How it showed.** After the warning of [OUT-1](bug-out-1.md), the next run printed 50 of 150 messages and exited 0.

**Cause.** It saved every position of which it was warned, as loaded before it resumed.

**Fix.** It saves only a revoked key's positions, as loaded afterwards.

**Tests.** `FencedReaderTest#theCommandDoesNotSaveAnOffsetBeyondTheEndAgain`.

**Cost.** None.
