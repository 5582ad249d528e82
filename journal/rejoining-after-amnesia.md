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
