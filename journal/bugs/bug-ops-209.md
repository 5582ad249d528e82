# OPS-209: a newcomer stood for the member that it had replaced

**Who found it.** A model that tested the operator's tools and had not written them.

**How it showed.** A newcomer's one rejection closed an open proposal of the member whose seat it had taken. `tally audit` called that member's folder the newcomer's data.

**Cause.** Both went by the seat.

**Fix.** From level 3, a rejection withdraws a proposal only if it comes from the member whose name opened it. Logs of level 2 keep their outcome.
A data folder states only its seat, so the audit names all who have held that.

**Tests.** `NewcomersNamespaceTest#fromLevelThreeItCannotWithdrawWhatTheLeaverProposed` and `RosterChangesTest#aMembersSeatGoesToAnotherInEveryGroup`.
