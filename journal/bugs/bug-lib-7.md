# LIB-7: a silent home kept a default publisher out of a partition whose time was ahead

**How it showed.** Wrong clocks had once dated the partition a day ahead, and the home dropped slices without a word. After 40 minutes there was neither a receipt nor a failure.

**Cause.** The publisher asked for the partition's time only when the member in use said `ID_EXPIRED`. The standbys' refusals were ignored.

**Fix.** Any member's refusal prompts the question. Its answer is proven, so a liar gains nothing by prompting it.

**Sibling.** An app that may publish but not read is shown no head, so it never learned the time, even from an honest home. It now takes the time from the checkpoint in its proof of absence.

**Test.** `SilentHomeAfterWrongClocksTest`.

**Cost.** None.

**Second reading.** The change was read for siblings and new faults, and none was found. No further test was written.
