# LIB-6: a silent home kept a message out, behind an older one that could not be logged

**How it showed.** One message was over its budget of IDs, and the home dropped all slices without a word. A later message to another partition was not logged in an hour, and neither future ended.

**Cause.** Repeated hedges took only the oldest slice's partition. That slice never ended, because only a refusal by the member in use made the client ask the others, or counted as a repeat.

**Fix.** Once a standby has refused the oldest slice, repeated hedges take the other late slices in turn, and are judged by them. The oldest still goes with each. And the refusal of a standby that was hedged with counts as that of the member in use does.

**Test.** `CensoredBehindARefusalTest`.

**Cost.** A slice that a standby refuses for a budget or a gap is shown to all members once more.

**Second reading.** The change was read for siblings and new faults, and none was found. No further test was written.
