# CON-9: one app got honest leaders sentenced, one after another

**How it showed.** With every node honest, one app had members 0, 1 and 2 each shunned for a whole sentence.

**Cause.** The app gave the governance log's leader a slice that did not fit its share, and another member a small one with the same sequence number. The leader kept the first
and dropped its rival, and the others timed it for the rival.

**Fix.** A replica refuses a slice that does not fit its share by its own clock, with `OVER_QUOTA`. One that fitted when it came, and no longer does, gives way to any rival.

**Test.** `UnloggableRivalTest`.

**Cost.** None that we know of. The refusal comes at once, where it used to take two periods.

**Second reading.** We read how a rival gives way, and found no fault. We wrote no test.
