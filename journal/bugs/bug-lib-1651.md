# LIB-1651: a second `resume` that failed freed a running reader's name

**Found by** a model that wrote the test for [LIB-1506](bug-lib-1506.md), and had not written its fix.

**How it showed.** A lone reader called `resume` again, and that failed. The register then showed no lease until the first one's next beat, so a waiting member could get in, and both would get messages until the reader noticed. Only the test has shown it.

**Cause.** The second lease had replaced the first one's entry, and emptied the register as it was given back.

**Fix.** A lease that ends beside another of the same reader and topic leaves the entry as it is.

**Test.** `GroupSubscriberTest#alsoIfThatFails`, which fails without the fix.

**Cost.** If the reader closes within two beats of such a failure, another kind follows it only after 22 s.
