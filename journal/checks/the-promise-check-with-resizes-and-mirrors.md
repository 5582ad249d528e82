# The promise check with resizes, mirrors and the real upgrade

A model that had not written the product compared what the brief and the documents promise with [the harness](../../testing/promise-check/README.md), added what the last check needed, and ran it.
Every run is listed. [The attempts to fork leaving](forking-the-leave.md) have a page of their own.

## What was missing

**The harness could not start at all.** It looked for jars whose names end in `SNAPSHOT`, and the version had become 0.4.0. The full check only lints it, so nothing had noticed.

| Promised | Before | Now |
|---|---|---|
| Members at a distance | Not covered | `distance=N`, for any scenario. This kernel has no netem, so the lying node's delay lines do it. |
| Mirrors | Not in the list | M1 to M4. `together` covers the first three in part. |
| Cold history with several groups in a node | Not possible in the rig | `together` |
| A resize of seven members, with all of those | Not covered | `together` |
| The rolling upgrade from 073fec630, and the vote for level 4 | Only to a made-up release | `levels` |
| Guests, and a resize that is forced | Not in the list | G27 and G28. Only the stories in [a patch](forking-the-leave.patch) reach them. |

Periods, `tally find`, mirrors of a copy and Kafka's offsets that jump have no scenario. `upgrade` still expected level 2 after the upgrade. It now expects the guide's level 3, and was not run.

## On the final code

That is c46e41410. The seeds are new, and each run had 8 cores while a sweep of seeds filled the other 24. The wait is the longest for an acknowledgement while progress was promised, and its limit is 60 s.

| Scenario | Seed | Acknowledged | Wait | Verdict |
|---|---|---|---|---|
| `together` | 126054 | 442,958 | 24 s | No promise was broken. **It exited 1**, with two `NOT_PROVOKED` that are the harness's fault. |
| `levels` | 126055 | 70,904 | 10 s | No promise was broken. **It exited 1**, since one client of the harness could not run on the old library. |

`together` read back 1,018,232 messages. The publisher of ballast, which does not wait, had 59,817 sends refused for a full buffer, and Kafka's impatient producer gave up on 3,858 records.

**The harness could not read a mirror's metrics,** since it knew only those with labels. So it saw no mirror serve, and killed one only after its subscriber had left it. The pattern is mended, and the story has not run since, so **no run of `together` has yet exited 0.**
The logs show that both mirrors answered after the last resize. Subscribers refused the rotten one's batches, and went to the members. The sound one missed its 10 s for a new subscriber, which then read from the members too.

**One thing is not traced.** A subscriber that keeps starting at new places left the sound mirror five times, with "it sent damaged, forged or outdated data: it skipped the place that was asked for". Nothing wrong was delivered, and it costs a minute without that mirror.
But the warning blames an honest mirror. One of that reader's topics keeps only 90 s, so the place may have been trimmed from the store.

**In `levels` the keeper of registers died before the first node was upgraded.** The harness is compiled against this release, where `Register.Version` has moved to `StoredValue`, and the library of 073fec630 has no such class.
So this run did not check registers and saved positions under the old library, as the earlier one did, but for one group of `tally subscribe`. `levels` fails so until the harness compiles its old clients against `PREVIOUS`. An app that was compiled against the old library must likewise be compiled again.

**`admits_cold` has still not run in full.** There was no time for it. Cold history met one seat and one leave in `together`, without encryption.

## Before that

These ran on b87fc61e7. They shared 8 cores with one or two other runs, at a load average of 60 to 280.

| Scenario | Seed | Acknowledged | Wait | Verdict |
|---|---|---|---|---|
| `resizes` | 74616 | 555,279 | 184 s | **Failed** at its last leave, by the harness's fault |
| `resizes`, mended | 74616 | 592,153 | 55 s | Held |
| `levels rate=80` | 1 | 59,382 | 40 s | Held |
| `together rate=100` | 1 | 305,765 | 71 s | **Failed**: faults of the new story, and waits over the limit |

### From 4 to 10 and back

The first run reached five members on its way down. The step `leave-absent` then silenced the liar's lies and at once killed an honest member. But that liar had been flooding, and was 4,293 batches behind, so two of five were out.
`tally roster enact` rightly refused: "group 0 would halt". The story went on as if the member had left, and killed its node. All other violations follow from that: 18,145 receipts that the supposed leaver had signed, and a stall while the liar flooded again with no quorum besides it.

The steps `absent` and `gone` now wait until every node is current before they take one away. No limit, seed or load has changed. A model that had not written that change checked it.

The second run went from 4 to 10 members and back to 4, with one, two and three liars as each size bears, two recoveries, and power cuts in the midst of changes. It read back 1,387,126 messages.
No publish of the library failed, and Kafka's impatient producer gave up on 11,390 records. All its processes were frozen for 29 minutes as the read-back began, to free the machine, and then went on to the end.

### The first `together`

No message was lost, doubled, altered or reordered. Readers refused the rotten store's data, and went to the members.

- **Waits of up to 71 s**, for 8,307 messages. Two honest nodes had lost their power while both liars flooded, so the quorum needed all five others, and three runs were sharing the cores. That is a miss of the limit, of [the known kind](../../docs/known-issues.md) on crowded cores. It was not traced further.
- The story killed its returning subscribers once they had caught up, and the checker missed the later messages. They now stay.
- It saw no mirror serve, twice. The first guess was starvation, since one subscriber reached its mirror only after that was killed, and another took over 5 s to connect. So the story now waits longer, and starts them in turn. That was not the whole cause, as the final run showed.
