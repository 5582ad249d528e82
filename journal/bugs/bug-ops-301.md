# OPS-301: `tally subscribe --idle` takes an outage for the end of the log

- **What happens.** With every node of the topic's group down, `tally subscribe TOPIC --from-beginning --idle 8 --timeout 5` prints 0 of 5 acknowledged messages and exits 0. Standard error has only the notices "Leaving MEMBER (down)", and ends with "Using customs." A script that drains a topic takes the empty output for all of it.
- **It takes** an outage of a following group. By reading, an outage that begins during the read cuts the output short likewise, in any group. That was not run.
- **Promises.** O16 and C12, and the rule that exit 0 needs an answer behind it. The help's literal words ("once no message has come") allow it.
- **Cause.** `SubscribeCommand.java:207` calls any empty poll idle unless the subscriber is held up, and `SubscriberEngine.java:541` counts only errors and suspected divergence as that.
- **Likely fix.** Before an idle exit, ask for each partition's span, and exit 1 if there is no answer or it ends beyond what was printed. Say so if it is possibly stale.
- **Runs.** The exploring run and the script both showed it on e5fc271fd. The control passed.

**State.** It is open, and has no marked test yet. A model that tested this part and had not written it found it.
