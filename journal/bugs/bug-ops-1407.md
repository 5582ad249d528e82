# OPS-1407: `enact` promised that a second recovery would save a late member's decisions

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** `enact` refused a member that alone held a newer topic, and said that a further recovery would save it if nobody had published. Nobody had, and it saved nothing.

**Cause.** Group 0 logs a checkpoint of its recovery as soon as it runs, and that outranks the lost decisions.

**Fix.** For the governance log, the advice has the true condition: the other nodes must not have run. The guide and `sign` also say to take `cold` out for a report from an empty folder.

**Tests.** `LateMemberOfARecoveryTest` reads the advice, and then plans the second recovery with its condition met and unmet. Two of its three stories fail with the old wording.
The tester's script was run again with four members, changed only to read the condition. Once the others had run, the advice promised nothing and nothing was saved. In the control it promised all 20 messages, and they were saved.
