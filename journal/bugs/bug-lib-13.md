# LIB-13: a fenced publisher with a given session resent its slice for ever

**How it showed.** Its successor's messages had all been trimmed. It never heard `FENCED`, and sent the slice a thousand times a second.

**Cause.** `Sequencer.onTrimmed` renumbered the slice, but a given session cannot overtake another. Only `onRuledOut` knew that.

**Fix.** Both now stop such a publisher once a later session is proven.

**Test.** `FencedAfterTrimmingTest`.

**Cost.** None.

**Second reading.** The change was read for siblings and new faults, and none was found. No further test was written.
