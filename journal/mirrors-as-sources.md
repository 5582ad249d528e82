# Mirrors as sources, and not as equal caches

It amends [Mirrors](mirrors.md).

**The problem.** Mirrors were built as caches of what the members have, so any one would do, and to leave one cost only time. Then they came to serve copies, which may be the only source of a message.
Eight bugs had that one root: [LIB-301](bugs/bug-lib-301.md), [OUT-304](bugs/bug-out-304.md), [OUT-305](bugs/bug-out-305.md), [OUT-306](bugs/bug-out-306.md), [KN-15](bugs/bug-kn-15.md), [KN-16](bugs/bug-kn-16.md), [OPS-308](bugs/bug-ops-308.md) and [REV-308](bugs/bug-rev-308.md).

**The design.** `MirrorReader` states four rules, and hands a partition to one of two errands. `MirroredBacklog` takes what the members have too, and gives up readily. `GapSearch` takes what they have dropped, and gives up last.
`MirrorTurns` and `MirrorLink` only carry requests. `Cursor` has one new step, a jump to a mirror's range below a proven trim point, which is judged as a jump to the trim point is.

| Question | Chosen | What lost, and why |
|---|---|---|
| When is a gap searched? | When a member proves a trim that would cost messages. | Before the subscription, by the place's age, as before. A short retention, a short backlog and a minute's rest each bypassed the mirrors then. |
| How does a mirror offer a later batch? | `Fetch.untilHeight`, which mirrors used to ignore, is the latest height at which the answer may begin. | A new message. Older libraries send the height that they are at, so they get what they got, and older mirrors answer with nothing. |
| Whose offer is taken? | The lowest, once every mirror has answered or failed. A jump that passes no message needs nobody else. | The first. One liar with a late batch could then have cost all that another holds. |
| A start at a dropped offset or time | Halving over heights, with one range an answer. | Reading the copy from its start, which could take hours. It took under 15 requests for 290 batches. |
| A gap while no quorum answers | It waits, but only if a mirror offers some of the gap. | To pass it loses messages for good over two slow seconds. To read on with a mark lets a mirror show a lost branch. |
| How long does a quorum's word last? | It is asked for each errand, and again every ten seconds. | Only after a pause or a lost member. A whole subscriber's pause, or a frozen process, breaks no connection. |
| What is too slow for a backlog? | Half a minute lost against the batches' certified times. | A rate in bytes, which knows nothing of the topic's. The members' speed cannot be known without loading them. |
| What is too slow for a gap? | The same, but only short answers count. | Any bound on full answers would drop messages that an honest mirror on a thin line holds. |

**What it costs.** A partition that is far behind asks its member for one checkpoint, and its subscriber asks a quorum once more, and then every ten seconds. Neither was timed under a crowd.
The members serve the two minutes of a log that will expire next, and all of a topic that is kept for less.
A reader that meets a gap connects to each mirror in turn. A silent one costs it ten seconds, in which the members may drop more.

**What remains.** A liar that holds the dropped messages can feed them at 256 KiB in ten seconds, and cannot be told from an honest mirror on a thin line. A mirror that is down when it is asked counts as one that lacks the messages.
A log that has never been trimmed shows no age for its first batch, so the margin before the retention is known only once that batch has come.

**Wrong guesses.** The first test of KN-16 passed on the old code: the bug needs a place that looks ten seconds old, which under a retention of 4.5 s takes a client's clock that is ahead.
A reader of the first version found that a search still gave up an honest mirror (LIB-2501): a request of 4 MiB had ten seconds in all, and a second failure was final. Now each 256 KiB renews the time, and failures count only by the time that they waste.
The simulator's new audit of gaps first failed 3 of 16 seeds. It had counted apps that use only their home, and those use no mirror.

## In the simulator

With `--mirrors`, seven in ten apps also know two honest mirrors of copies with holes, of which one keeps lost branches. The liars serve such a copy half of the time, and may now give full answers after nine seconds.
`MIRRORS_COST_ONLY_TIME` fails if a subscriber calls an honest copy false, or is told of a gap that one could fill. The second half is not judged in a partition that has lost batches. The files of a copy are not simulated.
