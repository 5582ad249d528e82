# Attacking the vetoes

After [every veto was given a release](every-veto-lets-go.md), we listed them all for the [proof of progress](../docs/protocol.md#progress), and asked of each whether two liars could keep it set.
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
