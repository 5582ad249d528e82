# CI-201: a member whose node was away got a burst at each other node

**Who found it.** A model that ran the full checks of e5fc271fd and had not written it.

**How it showed.** `GovernanceTest#aMemberGainsNothingByIssuingManyCredentials` failed once: four seconds' worth of a member's rate was logged in 0.8 s.
The same steps took 3.0 to 3.6 s in 3 of 3 runs with all nodes up. With the member's own node stopped, 2 of 6 runs took 0.5 and 0.7 s.

**Cause.** Apps whose own node is away spread over the other six. Each of those allowed a whole second's burst, since it sees what the others have taken only once that is logged.
On a busy machine a node steps down for want of CPU, which sends its apps away in the same manner. The first failure's log was not kept, so that this happened there is inferred.
The test had a second race: an enactment waits for a quorum, which need not include the member's own node.

**Fix.** Another member's node supposes that each of the others has taken as much as it has. Together they then allow one burst, and one slice each beyond it.

**What was considered and dropped.** The leader sees all slices, but it must be more lenient than the point at which followers excuse it, and that must be above a home's burst, or a liar could keep out an app that keeps to its rate.
A lower limit on the logged debt at other members' nodes would starve an app that cannot reach its own node while the member's other apps use up the rate.

**What remains.** Nodes cannot know what others have taken within the same moment. So apps that use their own node and the others at once can have two bursts, and each home takes one last slice. The debt is paid off afterwards. That belongs to KB-23, which is open.

**The test changed too.** Its bound allows for one last message, which is right for one home alone. Its apps now use only their own node, once that has the decision. The rate, the load and the bound are the same.

**Cost.** By calculation, an app at its limit that sends slices of a second's worth through another member's node can forfeit up to a quarter of its rate.

**Test.** `RateQuotasTest#theOtherMembersNodesShareOneBurst`.
