# OPS-703: without a quorum, the lists exited 0 over old decisions

A model that tested the operator's tools and had not written them found this.

**The promise.** The list of known bugs has the rule that an empty list or exit 0 needs an answer behind it. No numbered promise fixes these exit codes, but `export`, `topic describe`, `lag` and `roster update` all exit 1 in the same state.

**How it showed.** One of four members was stopped. The others created a topic and revoked a credential, and were then killed. The first came back alone.
`credential list` called the revoked credential `valid`, `proposal list` and `topic list` lacked the decisions, and `proposal verify --out` saved the shortened history. All exited 0, and so do `proposal show`, `limit list` and `recover list`.
They do warn on standard error, so a person is told and a script is not. The saved copy keeps no trace of the doubt: `credential list --history` later says `valid` with no warning.

**The control.** All four members come back.

**The cause.** `GovernanceSource.valueOf` and `TopicCommand.list` print a line for an answer that is possibly stale, and go on to succeed.

**Fix.** They print what they have, and then exit 1. `proposal verify` saves no copy.

**Test.** `ListsWithoutAQuorumTest`.

**Cost.** None.
