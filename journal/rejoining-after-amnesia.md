# Rejoining after amnesia

**Problem.** A node with an old or empty disk has forgotten votes. If it simply catches up and votes, it is a third liar.

**Options.**

1. *Ask peers what it voted for.* Fails: a lying leader may hold a PREPARE that no honest member saw, and the node would
   then back a rival at the same height.
2. *Tie votes to an incarnation, and have peers refuse older ones.* No view change is needed, but every lock proof must
   then be judged against a table of incarnations that members learn at different times. Not built.
3. *Abstain until a view change that echoes a fresh nonce*, as in the starting design. Chosen, for its short argument.

**What had to be added.**

- An echo must be for a view above any that its sender had *asked* for, not just entered. Otherwise the node may have
  reported for view 9 before the wipe, rejoin in view 8, and help commit something that its old report hides. So asks are
  synced before they are sent.
- The fresh view is v + n, which has the same leader. A liar that fakes amnesia then deposes nobody.
- The node judges the echoing reports itself. The first sketch had it wait for the leader's `NewView`, which would let one
  lying leader keep it out for ever. It needs no proof for a reported lock, as it only waits until its own covers it.
- Partitions are rejoined at 800 a second, so 6,000 take about 8 s.
- The counter follows the clock upwards. Otherwise a liar could keep an envelope from before a wipe, and show it at every
  later start to force another rejoin.

**What is left.** With more than f nodes in amnesia at once, none can rejoin. See docs/threat-model.md.

## Forgotten asks

**Problem.** An echo lies above all that its sender remembers asking for, and a sender that has lost its own disk remembers too little.
[The model](modelling-the-core.md) forked the log that way, with two losses in turn. The threat model had counted the second loss towards f.

**Options.** Peers cannot tell a node what it asked for, since only a liar may have heard it. But a node can know how far it *may* have asked. So the core limits
asks to 2n views ahead, except to join f + 1 members, and a node that rejoins counts all up to its limit as asked for. This needs no new message or record.
A limit of n would cut short an ordinary complaint after a renewal. `ForgottenAskTest` fails without the limit, without its exception, and without the raise.

**Cost.** A later rejoin that needs this node's echo takes up to three renewals in place of one. And until the partition has moved 2n views on, the node's complaints
support all of those views, so two liars can use them to pass over honest leaders. That is at most 2n views for each real rejoin, which a liar cannot bring about.
