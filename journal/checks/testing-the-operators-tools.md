# A short test of the operator's tools at e5fc271fd

A model that tested the operator's tools and had not written them made these runs, with four members on real processes. The runs were scripted and have no seeds. None had a load or a liar. It found four wrong answers, and no loss of data.

## Finds

Each showed in an exploring run and again in its own script, and each script's control passed.

| ID | What happens |
|---|---|
| OPS-301 | `tally subscribe --idle` prints 0 of 5 messages and exits 0 while the topic's group is down. |
| OPS-302 | After a recovery with a loss, `tally lag` says 0 for a group that has diverged and has unread messages. |
| OPS-303 | The live audit says SOUND while all nodes of a group without a readable topic are down. |
| OPS-304 | A node whose ports the roster has changed stays on the old ones, while `/ready` and `roster status` say that all is well. |

## The exploring runs

1. **A following group was stopped, and later recovered from backups** that were older than a topic and a change of node keys. The run showed OPS-301 to OPS-303. `sign` and `recover list` gave both losses that receipts proved. Two running subscribers and two saved positions stopped with `DIVERGED`. `tally anchor` left the lost messages' receipts alone, and they still verified. Publishing resumed, and the audit of 14 partitions was sound. While the group was down, a revocation, its resubmission and its repetition all exited 1, as did `topic describe` and `receipt`.
2. **All four cold folders were lost and refilled in turn, and all members then recovered from older backups.** All 6,000 messages were read from each member after its refill, and again after the recovery. The run was meant to have a trim between the backups and the refills, but none came, so it does not test the lead about a refilled store's missing trim point.
3. **A node's ports and another's keys were changed, and twelve commands were run without a quorum.** The run showed OPS-304. A backup from before the change of keys rejoined once its roster file was updated. Without a quorum, `lag`, `roster update` and `keys announce` exited 1.

The steps with an encrypted topic in runs 1 and 3 failed through a wrong option in the scripts, so they show nothing.

## Leads

Each was seen once.

- `tally topic grow --groups 1` exited 0 while all of group 1 was down. That is probably HIST-205.
- An idle partition of 24 MB was given a limit of 16 MiB, and had trimmed nothing three minutes later. Its messages may all lie between two checkpoints, or this may be a sibling of STORE-213.
- In a second rotation by the guide, `tally node --check` refused the configuration once `nextKeys` named the third key, since `keys` names the destroyed first one.
- Without a quorum, `proposal list`, `proposal verify --out`, `credential list`, `recover list`, `limit list` and `topic list` warn that they may be out of date, but exit 0.
- With a topic's group down, `tally lag` prints `?`, suggests a missing right, and exits 0.
- In the first refill, the store had 19 of 24 MB after 40 s, where the other three were nearly whole within 10 s. It completed later. That may be the stall of STORE-206.

## What was not tried

There was no time for the upgrade from fd4d0370 under load, full or rolled-back object stores, MinIO, commands while a store does not answer, `enact` with an old roster, or seven members. By reading, `StartKeeper.renew` stores a trim point only where an older one exists, which supports the lead that a refilled store cannot serve a backup from before a trim.
