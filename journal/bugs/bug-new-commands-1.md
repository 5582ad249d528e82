# NEW-COMMANDS-1: a node started with a heap that two liars could fill

**How it showed.** The threat model admitted that a node on a machine under 8 GiB only warns, and can be made to run out of memory. That was
calculated, and not run.

**Cause.** The founding limits do not depend on the members' memory, and nothing compared the two.

**Fix.** A node refuses to start with a heap under 4 GB, and so does `tally node --check`. A group on one host is exempt, being one party's. `"heap":
"any"` in `node.json` waives the rule, for members that vote lower limits, and `tally dev` sets it. [NEW-DISKS-14](bug-new-disks-14.md) has since
raised the figure to what a full group needs.

**Test.** `PreflightTest`, and `NameNotYetKnownTest#aNodeRefusesAHeapThatRivalsCouldFill`.

**Cost.** A small machine needs one more setting.

**Second reading.** By reading, the default heap of a machine of 8 GiB passes, and so does the `-Xmx4g` that the error suggests.
