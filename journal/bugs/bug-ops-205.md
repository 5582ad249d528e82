# OPS-205: the node advised a heap that it refused

**Found by** a model that tested the operator's tools and had not written them. It is also SPEC-7.

**How it showed.** With `-Xmx6g` the node said to set `-Xmx6g`.

**Cause.** The advice was not changed with the limit.

**Fix.** It is worked out from the limit.

**Cost and limits.** None.

**Test.** `PreflightTest.aSmallHeapIsRefusedAmongRivalsUnlessThatIsWaived`.
