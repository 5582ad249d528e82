# Trying to fork leaving on real processes

A model that had not written the code read the argument for growing and leaving against b87fc61e7, and ran points 1, 3, 5 and 6 of [the second reading's list](reading-the-leave.md#what-should-be-tried-on-real-processes).
**The fork that 22054a7cf cured is real, and the cure stops it. No other was found.** [The patch](forking-the-leave.patch) has the lie and the four stories, which run on the promise check's rig.
All runs were on 5 to 8 cores of a machine with a load average of 40 to 430, so their times mean nothing.

## 1. A leaver vouches for a base

Seat 1 leads the partition, lies and leaves. Seat 2 lies, stays, and leads it afterwards. Three honest members attest the message `hidden`, and the liars complete a receipt that no honest node sees. Honest nodes only lose messages, and only before the leave.
Seat 2 then sends a `NewView` in which it and the leaver name the parent as the base, and proposes `rival`.

| Story | The inspector | What happened |
|---|---|---|
| `word cured=0` | Without the line of 22054a7cf | No node objected. The partition stood. A recovery with all six reports said "Partitions with a loss: 0", and **`rival` took offset 3, for which `hidden` has a valid receipt.** |
| `word` | As shipped | All five honest nodes refused the view: "a view change is of no member". The next leader inherited `hidden`, and `rival` followed it. |
| `word cured=0 deep=1 wipe=1`: an uncertified batch lies below, and an attester loses its disk just after the leave | Without that line | The same loss, at offset 4. There was no second certificate before the recovery. |
| `word deep=1 wipe=1` | As shipped | The four that ran refused the view. All seven messages were delivered in order. |

The two certificates that the reading thought likely were not seen. They need the liar to hold its rival back until the wiped node has rejoined, and this one proposes it at once.

Four earlier runs without the cure showed nothing, by the lie's own faults. In two the liar had nothing to propose before it was replaced, since a rekey checkpoint takes some seconds to fall due. In one, something outside the run killed the first leader while memory was short.
In one the leaver's word was signed with the new roster's epoch for its key, and refused as a bad signature. **A lie that is refused proves nothing until it has been seen to work without the cure.**

## 3. Old copies of the leaver and a liar

After a leave from 7 to 6, the leaver and a liar start from their folders of before it, with the founding roster, and tamper and feign health. Those below have that roster too, and reach only them. The other four go on under load.

| Who | While misled | Once it reaches the others |
|---|---|---|
| An app | No publish is acknowledged. It reads the old messages, each marked as possibly stale. `tally status` says HALTED. | It reads everything, in order. |
| A guest of the leaver | The same | Every node refuses its credential as void. |
| A guest's gateway, with kcat | The publish times out. | The same process publishes. |
| A mirror | It exits 1, as too few members answer. | Not tried |
| A node that has lost its disk and its roster | It is cut off, abstains, and certifies nothing. | It rejoins, and carries the quorum while another is frozen. |
| The leaver's copy | | It exits 2. |

`ghosts seed=2` passed, with 46,280 acknowledgements. `seed=1` had failed on three mistakes of the story: kcat was not on its path, it did not know the word "void", and it expected `tally subscribe --idle` to exit 1 when its only source is cut off.
That exits 0, with a warning, as P5 allows. The changelog had said otherwise, and is corrected.

The guest of a leaver is told the true reason for each node, but the command's last line advises it to check its network.

## 5. A recovery across a leave

Six members recover, with one reporter late. A signer then leaves, and the late one tries to enact.

| Story | What happened |
|---|---|
| `late` | `enact` refuses, since only three present keys have signed. Another reporter signs, and then it enacts. |
| `late rival=1`: two honest members had signed another plan with the same number, and the leaver and a liar complete it after the leave | `enact` refuses the dropped plan. It refuses the true one too, and the two cannot sign that. The node starts from an empty folder, and rejoins. |

In both the late node then carried the quorum, another rebuilt from an empty disk, and a second recovery of the five lost nothing. The checker found no violation in 29,217 and 35,526 acknowledgements.
The refusal speaks of an old roster and of replaced keys, and not of a signer that has left. The late node had the latest roster.

## 6. A second leave, forced

From 7 to 6 to 5, with a liar that leaves and one that stays. The first leave's generation was kept from certifying anything outside the governance log, and all lost their power between the two.
`tally proposal submit` refused the offline vote: "the change that began epoch 1 is not complete". A `tally` without that check submitted and enacted it.

The gate then held. All five nodes abstained in 17 of 18 partitions, and nothing was acknowledged in 15 s. `tally status` said HALTED, and pointed to a recovery, although it blames lost disks. The recovery lost nothing, and the checker found no violation in 39,535 acknowledgements.
A first run was stopped, since it shared its cores with two others, and asked for the roster before the nodes had started.

## The reading

- Both sums of the argument hold for every size from 4 to 31, by a loop over `Group.quorumOf`'s formula.
- The cure is in the one place where a replica counts statements that another passes on. `Inspector.verifyNewView` asks for a seat of the replica's own generation, which is the view's, as it refuses any other.
- The inspector's other checks of a signature count nothing by themselves, or go through `SignatureChecks.checkVoters`, which asks for the seat and the quorum of the view's generation. An envelope under a leaver's key is refused as retired, and a survey's counter must be the node's own.
- `Epochs.lastRetirement` leaves leavers out, and `lastRekeying` does not. So views start from the head, while a lock with a leaver's signature is taken only before the rekey checkpoint, and only by a replica that is up to date. That is what the argument says.
- `Epochs.isGateOpen` is the gate as written, and point 6 saw it shut.

This reading covered the inspector, `Core`, `Epochs`, `ViewChanges` and `checkVoters`. It did not cover amnesia, following groups, candidates or the recovery's planner, for which [the](reading-the-growth.md) [earlier](reading-the-leave.md) readings stand.

## What was not tried

Point 1 from 10 to 9, and points 2, 4 and 7. No old copies were a whole quorum of their roster, and no late reporter had an old roster. The argument assumes both away.
