# LIB-202: a group of sixteen evicted healthy subscribers

**Who found it.** A model that tested this part and had not written it.

**How it showed.** With sites 40 ms apart, over 80 saves failed in two minutes, and over 60 messages came twice.

**Cause.** Sixteen asked for eight writes a second of a register that takes about four there. And [a save held up the beats](bug-hist-204.md).

**Fix.** Saves run beside the beats, and a group of over eight beats less often, down to every 4 s.

**What remains.** All still take turns at one register, so sixteen can be too many for sites that are much further apart. A register for each seat would be unknown to subscribers of level 2.

**Tests.** That of HIST-204 shows the first. `DistantGroupTest` shows what remains, in simulated time.

**Cost.** A large group is slower to notice a join.
