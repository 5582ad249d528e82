# REV-313 and REV-310: a forbidden guest came back, and grants in force were called void

**Found by** a model that read the code, and then shown on real processes by another. REV-313 was also known as KN-23.

**How they showed.** An owner forbade guests and left, and a quorum passed its topic to the guest's member. The guest then read what had been written after it was shut out (REV-313).
A guest with 240 grants had all of them listed as void, and read on (REV-310).

**Cause.** `--forbid` only switches grants off, and a member's guests need no permission in its own topics. The list asked whether each grant could be made now, which includes the room for a further one.

**Fix.** From level 5, `SetOwner` takes back the heir's grants in a topic that allows no guests, and the proposal shows each. A log of level 4 must replay as it was judged, so there `tally` refuses to sign such a proposal until they are taken back.
The list now asks `SetGuestRight.whyVoidIn`, which leaves the room out.

It was also proposed to count a motion's grants together, so that a guest never has over 224. That would be a further rule of level 5, and the bound that P9 needs is 256, which holds. It was not done.

**Tests.** `GuestRightsTest` has both, and the case at level 4 shows the old outcome. The command's refusal at level 4 has no test.

**Cost.** None was expected, and none was measured.
