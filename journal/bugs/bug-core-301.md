# CORE-301: `tally topic create` succeeds for a deleted topic

This was seen in one run and has not been repeated. It follows a lead of history.md.

- **What happens.** The command exits 0 with "The topic customs.pay already exists", although a quorum has deleted that topic. It also prints its general notice that the member is possibly stale. By the code, the library's `TopicCreation` has no such mark.
- **What it takes.** The client reaches only a member that missed the deletion. By the code, a lying home can do the same while a quorum is up.
- **Promise.** G19 and G8. It is a wrong answer of low severity, and nothing is lost.
- **Cause.** `AdminEngine.java:232` completes on `existsAsAsked` under `Assurance.ONE_MEMBER`, and ignores `isConfirmed`. Only an objection is put to a quorum.
- **Likely fix.** Ask a quorum before saying that the topic exists. If none answers, fail or mark the result as possibly stale.
- **Runs.** With four unchanged nodes of e5fc271fd it showed in 1 of 1 runs. In the control that member had the deletion, and the command exited 1 with "Too few members answered".

**State.** It is open, and has no marked test yet. A model that tested this part and had not written it found it.
