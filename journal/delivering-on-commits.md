# Delivering on a quorum of COMMITs

**Problem.** A batch is final once a quorum has voted COMMIT, but subscribers get it only with its certificate, one round later. Between sites that round takes about 25 ms.

**Outcome.** It was built and gains a fifth of the median, but it weakens P2 across a change of keys. It stays [a patch](delivering-on-commits.patch), which applies to ebae1e7c7.

The patch sends a batch with its COMMITs to each subscriber that has the parent. Acknowledgements, receipts, history and the governance log keep their certificates, so P1 holds to the letter.
These are single runs of `peak-wan` at 25,000 messages a second, on an idle machine of 32 cores, with a tenth of the clients and shared checks. The checker found no violation. No other test was run on the patch.

| | Delivery p50 | Delivery p99 | Acknowledgement p99 | A node's main threads |
|---|---|---|---|---|
| On the certificate | 120 ms | 139 ms | 139 ms | 77 µs a message |
| On COMMITs | 95.7 ms | 117 ms | 139 ms | 80 µs |

Dropping the round altogether gave 96.8 and 116 ms, so the patch gets all that there is. The p99 gains just under a sixth. It would meet the target of 1.15 times the floor, which the certificate misses.

## Why it is not in the product

These were found by reading, and none was run.

- **One honest ATTEST proves a commit, and one honest COMMIT proves only a lock.** The rules for retired keys rest on the first. A client that has missed one change of keys would take the COMMITs of two liars,
  the retired key and two honest members, for a batch that a later view abandons. It would deliver that unmarked. The model has no such client.
- **A subscriber would be ahead of every log.** A node owes the heights that it has attested. So a quorum could answer, unmarked, that the log ends before a message which the app already has.
- **Two rival quorums of COMMITs from different views are no evidence,** so subscribers could no longer prove a fork from what they were delivered.
- Nodes would have to [check COMMITs](the-fixed-cost-of-a-wave.md) again, and an app that both publishes and subscribes would check two quorums for a bundle.

**What might work.** The COMMITs of all members include those of a quorum under keys in use, unless the client has missed more than f changes. That would mend the first point, and cost the wait for the farthest site.
