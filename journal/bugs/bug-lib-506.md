# LIB-506: with clocks a minute apart, the older process of a named ID fences the newer

A model that tested the fixes of the client and had not written them found this, on four unchanged nodes and separate client processes.

**The promise.** C7 says that from a restarted app's first acknowledgement the older process is fenced. An app's clock need only be right within a few minutes.

**How it showed.** The older process's clock was 60 s ahead. The newer had an acknowledgement in one partition, the older published once more in another, and was killed. The newer's first message there failed with `FENCED`. On e5fc271fd it was logged, so the fix of LIB-206 caused this. It passes after commit 5d44446b3.

A second form still showed after that commit, in its one run. The newer process's clock was 60 s behind. The older published for the first time in a partition where the newer had an acknowledgement. That was logged, and the newer's next message failed with `FENCED`. This is a rest of LIB-206, and the script shows it with `SLOW=1`.

**The control.** With clocks that agree, the newer process goes on.

**The cause.** `PublisherIds.isOfASuccessor` tells which process is newer by its session, which is its start time by its own clock. In the second form the older process has the higher session, so the nodes take its slice.

**Fix.** Sessions are dated by the members' clocks, as the page of [LIB-206](bug-lib-206.md) describes with its cost.

**Test.** `RestartTest#aSuccessorWithAWrongClockIsNotOvertaken`.
