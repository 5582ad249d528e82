# KN-8: a liar took a new member's namespace while its admission was voted on

**How it showed.** The proposal to admit `insurer` shows that name to everyone. A liar then created `insurer.registers` with a retention of 1 s. The newcomer's
apps could keep no positions or offsets, and deleting the topic would have burned the name.

**Cause.** `TopicCreationRules` knew only the names in the roster, so the newcomer's names were common until the enactment.

**Fix.** There are two rules, both functions of the governance log.

- While a `ChangeSeat` is open or approved, nobody can create a common name in its holder's namespace.
- A name that ends in `.registers` can be created only by the member whose name comes before that. This holds at all times, because a liar may guess who will join,
  or lead the governance log and put its own record before the proposal.

Refusing the admission when such topics exist would have given a liar a veto over its own replacement. Handing them to the newcomer would have let a liar
fill the newcomer's limits. Any other name that was taken before the proposal stays its creator's, as every common name does.

**Test.** `NewcomersNamespaceTest`.

**Cost.** Names such as `cash.registers` are no longer available. One member's proposal closes the common names under one prefix until it is rejected or expires.
It closes nothing in a member's namespace, and a liar could already take any common name first.

**Second reading.** By reading only. Both rules follow from the log and its times, and hold for a topic that a proposal creates too. A liar's proposal closes no name in a member's namespace, and so no member's registers. Nothing was found beyond the cost above.
