# A thief used up a group's count of saves

**How it showed.** By reading, and then on real nodes. A thief of an app's key wrote the largest count of native saves, into the gateway's table or the reader's. The key was revoked. The next save, under a fresh key, was confirmed, and from then on the positions failed with `BAD_DATA`.

**Cause.** A save takes the higher of the two tables' counts and adds one, which gave a number that cannot be read back. A fresh key had written it, so the rule for a revoked key's nonsense did not apply.

**Fix.** In a table that another key has written, a count is read as at most the write's certified time in microseconds. No reader saves that often, so honest counts are untouched, and there is always room above.

**What was weighed.** A fixed bound would make two honest counts above it equal at the next change of keys, and the reader would go back to the group's older commits. Counting in a circle only moves the edge, and the thief chooses where to stand.

**Tests.** `LastingPositionsTest#norDoesOneWhoUsesUpTheCountOfSaves`, for each of the two tables. Both cases failed before the fix.

**Cost.** None. After such a theft, a save may give way to the group's commits if two other keys read them, and the certified time of the reader's register has not yet passed that of the thief's write. The next save after that counts. That has [since been fixed](bug-kc-17.md).
