# Attacking the vetoes

After [every veto was given a release](every-veto-lets-go.md), we listed them all for the [proof of progress](../docs/reference/tuning.md#progress), and asked of each whether two liars could keep it set.
They could keep six. Random seeds had found none of these, because each needs a liar that prepares over several views, or that times its answers. The figures are from `ProgressTest` and
`ViewChangeLimitsTest`, on simulated time.

| The attack | Before | The change |
|---|---|---|
| A liar shows one replica a lock on a further batch, and the others a lock of a later view on the last certified batch. Nobody takes the first, so no view certifies it. | Held for as long as the partition was idle. A replica that took it from an honest peer charged that peer. | An outranked lock is answered with the higher one. An idle leader lets go too. |
| Two liars claim a height, and each answers with nothing just before the other's turn to be asked first. | The replica never asked an honest peer, for two of six phases. | f + 1 different peers in turn. |
| A liar loses an idle partition, is handed it back, and does so again. | After 20 rounds it could hold a message for 29 s, and there was no limit. | A view that starts with nothing to certify restores the timeout. |
| One honest member is slow, and the liars vote only in their own views. Each of their certificates restored the timeout. | Another member's slice was not logged in 400 s. | The timeout stays long until the work that waited is done. |
| A liar has one replica ask to renew other partitions, and both liars join late. Fresh changes went first in the queue. | A complaint was never made again. | The queue goes by the last ask or new view. |
| A leader proposes 60 MiB, renews its views, and proposes it again. A disk that is behind stops proposals and catching up. | 240 MiB written in under a second. | The room of abandoned batches comes back at 8 MB a second. |

Unasked locks had opened three more doors. Saved-up locks got an honest leader shunned, since its views had started without them. A lower lock could be written and released without end. Certified batches could be
pushed faster than a disk took them.

## What we did not choose

- **Counting a failed leader only if the replica itself had waited for something.** A replica without the slice would then keep the least timeout, and with two liars it could end every view before it started.
- **Complaints before plans, in the queue.** A liar that renews its views and never starts them causes complaints as cheaply as plans.
- **A random choice of the peer to ask first.** The replica has no secret source of chance, and its boot number is in every heartbeat.

Our first test of the queue passed without the change. The liars joined too early, so some changes ended at once and left a gap.

## Two liars kept a partition between them

A later review checked the proof of progress against the code, and found step 4 false. A renewal is an ask for view v + n, and a complaint
never asks for less than its replica has asked for before. So a lying leader asked one honest replica for a renewal. That replica's next complaint
supported every view up to v + n + 1, and with the liars' two asks it made f + 1 for the other liar's view. On a perfect network the governance log
certified nothing in 600 s and 126 views (`SkippedLeadersTest`).

| Option | Outcome |
|---|---|
| Start a complaint from the present view, whatever was planned. | Not built. The liars can still have the renewal itself joined just after an honest leader's view is entered. |
| Number renewals apart from leaders' turns. | Not built. It would end the whole class, but changes every use of a view. |
| Plan nothing while work waits from before a leader was replaced. | Stopped the first attack. The liars then ended each view before the home showed its slice, and went through 1,403 views. |
| Also show a slice after f + 1 timeouts in all, and count the replica's own blame like a replacement. | Chosen. The second part is for a replica that is led from one view of a liar straight to its next. |

The price is that a leader that takes over waiting work cannot renew its view. If an app abuses its tags just then, that leader is replaced.

## Timers that liars could move

A second review of the same proof asked who can restart each timer, who can stop it, and who can keep it from restarting.

| The attack | Before | The change |
|---|---|---|
| One lying leader proposes no checkpoint. Every 2 s it logs a record of its own, and keeps it from two replicas in turn. A replica that was behind cleared its checkpoint timer. | No checkpoint in 120 s and 60 batches, and no end in sight (`WithheldCheckpointTest`). The same timer guards trimming and the rekey checkpoint. | At first, being behind only suspended the blame, as it did for slices. The next attack defeated that. |
| Two liars claim to be far ahead, and hand out certificates so that three replicas always lack what an honest peer announced 0.1 s ago. Only two replicas are left to complain. | A slice was still kept out after 40 s and 800 batches, in view 0, and a checkpoint after 30 s (`LeftBehindTest`). | Checkpoints are timed whether or not the replica is behind, and slices once they have had f + 1 timeouts. A node that is behind for want of disk or CPU stops being current anyway. |
| Each liar dates the chain 30 s ahead before it is replaced. No honest leader proposes a checkpoint until its clock has caught up, and three in a row had 33 s for one that is due at once. | With one honest clock 6 s slow, no checkpoint in 200 s and 22 views (`WithheldCheckpointTest`). | A leader that inherits such a checkpoint has 21 s. Giving that to every leader also worked, but doubled what a single liar can waste. |
| One honest replica complains, and two liars ask for the same view without blame. Those who joined took that for a planned change, and let their timers run on. | The honest leader was blamed after 0.11 s of its 1 s (`SkippedLeadersTest`). We did not build the attack that repeats this for ever. | While blamed work waits, every change of leader restarts the timers. |
