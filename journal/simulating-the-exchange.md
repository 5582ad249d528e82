# Simulating the exchange

[docs/internals/simulator.md](../docs/internals/simulator.md) says what the simulator does. This page says why, and what it found.

## Decisions

**Check the rules, not only the promises.** A fork needs several unlucky events in a row, and random runs rarely line them
up. So the checks read every statement and sync, and assume the worst of the liars: f + 1 honest COMMITs already count as a
batch that every later view must keep. In the table below, no bug had to fork a log to be caught.

**Real signatures.** Fakes would be faster, but would need a switch in the product, and forgeries are among the lies. All
nodes share one cache of checked signatures instead. 10,000 seeds took 210 s on ten threads of a busy machine.

**Each seed draws a few kinds of fault**, and half of the faults strike just after a burst of publishes.

**Disk damage is tried on a copy first.** Whether a rollback is within the fault model depends on what recovery makes of it,
and on which peers saw the lost votes. The simulator runs recovery on a copy, and goes ahead only if recovery notices, or one
honest peer has a later counter on its disk.

**Failures are kept as stories, not as seeds.** Any change to the code changes what a seed means. Seed 222, for one,
passed on one commit and failed a dozen commits later, on a bug that had been there all along.

## Results

On commit 264d650, `./tally simulate 1..10000` passed: 3,780 seeds of four members, 4,995 of seven and 1,225 of ten, and 43.5
simulated hours. They held 1,492,923 acknowledgements, 80,316 view changes (15,454 with an inherited chain), 123,333 restarts,
2,718 rejoins after amnesia, 114,619 checkpoints and 2,781 jumps to a trim point. Progress was owed, and made, in all of them.

## Bugs that it found

| What happened | How often | Fix | Story |
|---|---|---|---|
| Two liars next to each other in the succession passed a partition back and forth by planned changes, for ever. A review found this at the same time. | 2 of 1,200 seeds | A leader may not pass on work that it was brought in to do. | `liarsCannotKeepAPartition…` |
| A node answered a query about the log after saying that it was catching up. The tests on real processes found this too. | 1 of 1,200 | Answers in flight are made afresh when the standing changes. | `ReturningMemberTest`, in `acceptance` |
| A leader that made no checkpoints got its partition back before its stand-in had made one, so nothing was trimmed. It needs a probation shorter than the default. | 9 of 600 | No hand-back while a checkpoint is due. | None: half of all seeds have the short probation |
| A leader that wanted one planned view, while f + 1 members wanted another, asked for the two by turns. Each ask set off more: 55 million filled an 8 GiB heap. | 18 of 1,001 | Within a period, an ask only gets stronger. | `aLeaderThatWantsOneView…` |
| That fix left a wiped member unable to rejoin when its peers disagreed on the next leader. | 2 of 10,000 | They complain instead of planning, as complaints about different views add up. | `aWipedLeaderRejoins…` |
| A quorum that had attested a new topic, but lacked its certificate, told a client that it did not exist. | 1 of about 1,000 | Answers about the governance log wait for what the node has attested. | `aTopicThatOnlyOneMember…` |
| The scrub never read a history file's directory. Once the index was lost too, the whole file was set aside. | 1 of 10,000 | The scrub checks directories, and writes such a file anew. | `theScrubMendsARottenDirectory…` |
| A member that had fetched a range under one certificate kept its trimmed batches, while the trim point lay inside it. | Seed 222 of one commit | The store drops the trimmed start of a block. | `LongRangeTest` (storage) |
| The store took another append after a sync had failed in the background. | 1 of 600 | It stops at once. | Checked at every sync |

It also showed a limit, which is now documented. A publisher that restarts with its clock set back, after its earlier
messages have expired, can be told `OUTCOME_UNKNOWN`.

No seed forked a log, lost an acknowledged message, or delivered a false one.

## Where the checks were wrong

- The first rule on PREPAREs allowed one chain for each member and view. The protocol lets a member turn to the certified chain,
  and the check now allows exactly that.
- The same rule read an envelope's PREPAREs in the order in which it lists them, which is by bundle. In one seed of 20,000 a member attested height 7, prepared a rival at height 6, and after that height's
  certificate prepared height 7, all in one sync. That is allowed, so the check now reads them from the lowest up.
- When the check on failed syncs fired, it was narrowed to the file that had failed. That was a mistake: the store was wrong,
  and the wide check is back.
- The bound on disk space was nearly widened in the same way, to whole ranges. But a lying source chooses the ranges.
- The storm of asks first showed only as a slow run. It now has an invariant, and a run has a limit on its events.

## Planted bugs

`tools/planted-bugs` applies each to a temporary copy, runs seeds from 1 up, and then shows that the seed passes without the
bug. The seeds are those of commit 264d650, where all 24 took 255 s on ten threads.

| Bug | What it is | First seed | Invariant |
|---|---|---|---|
| `answers-before-catching-up` | A node is current as soon as it hears from a quorum. | 4 | `P7_CATCH_UP_BEFORE_ANSWERING` |
| `asks-by-turns` | A replica may switch between two planned views without a pause. This one was real. | 13 | `NO_STORM_OF_ASKS` |
| `attest-on-the-liars-word` | f attestations are enough to join in. | 6 | `ATTEST_FOLLOWS_A_QUORUM_OF_COMMITS` |
| `checkpoint-date-unchecked` | A voter does not compare a checkpoint's date with its own clock. | 92 | `NO_FALSE_DATE` |
| `checkpoint-unchecked` | A voter takes the leader's word for what a checkpoint holds. | 6 | `NOTHING_IS_DROPPED_EARLY` |
| `commit-in-an-old-view` | A replica votes COMMIT in a view that it has left. | 13 | `NO_VOTE_BELOW_A_REPORTED_VIEW` |
| `folder-not-synced` | The name of a new journal file is not synced. | 3 | `PROGRESS` |
| `follower-ignores-a-lock` | Followers do not compare a new view with its reports. Only a lying leader can make use of that. | 107 | `LOCKS_SURVIVE_VIEW_CHANGES` |
| `forgotten-prepare` | A replica restarts without its last PREPARE. | 202 | `NO_CONFLICTING_VOTES` |
| `forgotten-sequence-table` | A replica restarts with no sequence numbers. | 2 | `P4_EXACTLY_ONCE` |
| `forgotten-view` | A replica restarts in the view of its lock, not the one that it reported for. | 2 | `NO_VOTE_BELOW_A_REPORTED_VIEW` |
| `inherited-batch-judged-again` | An inherited batch has to pass the checks for a new one. | 10 | `PROGRESS` |
| `leader-ignores-a-lock` | A new leader builds on its own lock whatever the reports say, and nobody checks. | 4 | `LOCKS_SURVIVE_VIEW_CHANGES` |
| `log-start-unchecked` | A replica takes a peer's word for the sequence numbers at a trim point. | 389 | `CHECKPOINTS_ARE_TRUE` |
| `no-checkpoint-goes-unpunished` | Nobody blames a leader that makes no checkpoints. | 64 | `EXPIRED_DATA_GOES` |
| `quorum-of-four` | Four of seven count as a quorum. | 1 | `P1_CERTIFIED_MEANS_DURABLE` |
| `rollback-unnoticed` | A node takes no notice when a peer shows it a counter above its own. | 8 | `NO_VOTE_BELOW_A_REPORTED_VIEW` |
| `sequences-lost-at-a-trim-point` | A replica that jumps to a trim point leaves the sequence numbers behind. | 868 | `PROGRESS` |
| `short-new-lock` | A follower prepares any batch of an inherited chain, not only the last. | 143 | `LOCKS_SURVIVE_VIEW_CHANGES` |
| `signer-counted-twice` | A certificate may name one member many times. | 2 | `P6_NO_FORGERY` |
| `subscriber-skips-the-chain` | A subscriber checks that a range is certified, but not that it comes next. | 6 | `NO_CRASH` |
| `unchecked-date` | A follower accepts any date in the future. | 18 | `NO_FALSE_DATE` |
| `unchecked-slices` | A follower takes the slices of a batch that comes with no admissions. | 5 | `P6_NO_FORGERY` |
| `vote-before-sync` | The notary signs at once, and syncs the records only with the next flush. | 1 | `NO_STATEMENT_BEFORE_ITS_SYNC` |

`tags-in-a-checked-topic` (seed 367, `SIGNED_WHERE_PROMISED`) and `doubt-taken-on-trust` (seed 2, `NO_APP_IS_FRAMED`) came
later, with [tags in place of signatures](tags-in-place-of-signatures.md).

After the hot paths were rewritten for speed, all were run again, with three new ones: `kept-segment-written-over` (seed 1),
`shared-segment-made-a-spare` (33) and `tip-not-rewound` (3). All 29 were caught. New lies have changed every seed's story, so two
now take far longer: `short-new-lock` (1,705) and `log-start-unchecked` (2,981). The rest fall within the first 500.

Two needed more work. `log-start-unchecked` got through 3,000 seeds until the checks looked at the sequence numbers that a
member stores when it jumps. The chance for that lie is rare: it was told 75 times in 10,000 seeds. Another bug, in
which a home node did not show a late slice to the other members, was not caught in the 227 seeds tried, and is not on the list.
The likely reason is that a censored client changes its member and so spreads the slice by itself, well within the 120 s that
progress may take. The simulator catches stalls, not slowness.
