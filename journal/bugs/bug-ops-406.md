# OPS-406: `tally subscribe --idle` never ends while no member serves a partition

**Found by** a model that tested the operator's tools and had not written them. It is new since e5fc271fd.

**Promise.** It breaks O21 and U6. The help says "Exit once no message has come for this long", and the changelog mentions only the library's `isHeldUp`.

**How it showed.** A reader with `--max 2 --idle 5 --timeout 10` had printed one message when all nodes were killed. It was still running 60 s later.
It was first seen with all nodes up, when no member held a topic's old messages: `--idle 20` had not ended after 200 s. So a script that drains a topic hangs where it used to fail.

**Control.** The command of e5fc271fd ends after 5 s against the same nodes and the same fault.

**Cause.** Commit 499476fad made `Subscriber.isHeldUp` true while no member serves a partition. Before, such a wait lasted 5 s at most. `SubscribeCommand.print` polls again without any limit for as long as it is true.

**Fix.** `IdleWait` fails once the reader has been held up for `--timeout`. The first fix, with [LIB-504](bug-lib-504.md), allowed a fixed minute.

**Test.** `IdleWaitTest#oneThatLastsFailsAfterTheTimeout`.

**Cost.** None.
