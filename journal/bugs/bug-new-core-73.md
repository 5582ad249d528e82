# NEW-CORE-73: a node that lacks a decision serves a reader whose right it has ended (open)

**How it showed.** A tester of the core saw it on real processes, in the state of [NEW-CORE-70](bug-new-core-70.md). A restored node served a new message to an app that had been taken off the list of readers before the failure.
That message can no longer be logged there. But catching up brings a topic's certified batches whether or not the node has the governance height that they name, so any node that lags in the governance log can still do the same.

**Cause.** A node judges a reader by its own copy of the governance log (`Permissions`).

**What was weighed.** A node could serve no batch that names a governance height which it lacks, or nothing at all while it lacks a recovery's base. It cannot tell which topics the missing decisions concern, so that would hold for every topic and reader.
A node that is left alone in that state would then refuse what it holds, against P5. Neither was built. The first is the one to try, with an exception for a client that reads from one member only, though an app that has lost its right could then use that exception too.

**What limits it.** The node ends the subscription as soon as it has the decision. Every member holds every payload, and a lying member can show anything.

**Test.** `ReadsThatOutliveTheRightTest#norFromANodeThatHasTheMessageBeforeTheDecision`, marked as expected to fail.
