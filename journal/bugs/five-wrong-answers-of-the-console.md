# Five wrong answers of the console

**Found by** a model that used the console in Chromium as an operator would, and had not written it. The first of the five has [its own page](the-second-verifier-rejected-true-files.md).

| How it showed | Cause | Fix |
|---|---|---|
| With two of four members frozen, the notice was an amber "not ready", and "none waiting for a leader". | A node without a quorum cannot tell a halt from a fault of its own links, so it said nothing of a halt. | The notice is red, names the silent members, and says just what is known: the group is halted, or this node is cut off. |
| With one of four frozen, the console's own node was called "not ready". | One text held both what is wrong with a node and that its group has no member to spare. | `HealthSampler` answers the two apart. `/ready` still needs both. The notice names who does not vote. |
| Once the exchange stopped, Topics showed "0 topics" under a notice that it was the last list. | Any failed request dropped the last answer, and no answer counted as an empty list. | Only a refusal drops it, since that may be a lost right. A page without an answer shows no count. |
| A deleted or unknown partition was said to be closed to the console. | One test stood for both. | The node answers 404, and says so. |

**An option that lost.** `whyHalted` could have said yes for a node that is cut off. But it also feeds the metric `halted` and its alert, and one isolated node would then report a halt of a group that works.

**Test.** `ConsoleInTroubleTest` takes these four steps in Chromium, on four real nodes.
