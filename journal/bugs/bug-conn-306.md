# CONN-306: `client.topic` gave old terms, and deleted topics, for ever

**Found by** two models that tested the library on real processes and had not written it. The second called it CORE-403.

**How it showed.** Long after a change of the readers or the retention, or a deletion, a client that had looked the topic up before gave the old answer.

**Cause.** It answered from the first copy, of which only the placements were renewed.

**Fix.** `topic` reads the governance log on before it answers, in any group, as a new client would. Registers and groups need only the partitions, and keep the remembered copy.

**Tests.** `ChangedTopicTest#aSecondLookUpHasTheNewTerms`.

**Cost.** Each call takes a round trip, and fails if no member at all answers. A client that calls it again keeps its copy of the log.
