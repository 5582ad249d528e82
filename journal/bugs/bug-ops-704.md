# OPS-704: a conduct was called ok when nobody had answered

A model that tested the operator's tools and had not written them found this.

**The promise.** The guide to operations says that `CONDUCT` is what the other nodes say. The list of known bugs has the rule that `ok` needs an answer behind it.

**How it showed.** With all nodes of a group killed, each row read `no answer` and `ok`. A node that had been `shunned` turned `ok` once its peers were killed too. The exit code was rightly 1.
The advice in that state also says "No acknowledged message is lost", although no node of the group has said anything.

**The control.** The nodes are left running.

**The cause.** `StatusTables.printNodes` sets `hasWitnesses` if any other member is in the list, whether or not it answered and whatever its group. `PeerOpinions.conduct` then finds no accuser.

**Fix.** It takes more than f answers from the same group, and shows `?` otherwise. With so few answers the advice claims nothing.

**Test.** `PeerOpinionsTest#norCanSoFewCallItsConductGood`.

**Cost.** None.
