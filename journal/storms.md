# Storms: checking the gateway and roster changes from outside

**Problem.** Governance, roster changes, the Kafka gateway, evidence and the packed journal arrived together. Their builders' tests apply one
fault at a time. None killed the gateway while nodes failed, or cut the power during a change of keys.

**What was built.** `workloads/pile-up.yaml`, and `tools/storm` with two stories. They stay outside `./check`, as each seed takes minutes.

- *Gateway.* Six idempotent Kafka producers, a group of two that commits after each poll, and an admin client that keeps asking for the commits. Ten rounds
  of two lies and one accident, while the gateway is killed a dozen times. Each honest member's log must hold every record once, in order, where it was
  acknowledged and consumed. No answer about a commit may be below one confirmed before the question. Faults wait for progress: with a fixed
  timetable, a busy machine got records through to only about four of fourteen gateways.
- *Roster.* Two key rotations, then the replacement of a member that lies throughout. Another is down, and the power fails 0.1 to 1.5 s into each enactment and during the
  newcomer's rebuild. The checker judges the history. Its own verifier knows no roster changes, so all receipts go through the Java verifier and about 150 of each pass through the
  TypeScript one, under the founding roster and the latest.

**What it found.**

1. Running clients held a liar's lies against its *seat*. They reported the honest newcomer as `LYING`, and avoided it for an hour. A mark now lapses with its member.
2. A false ACKNOWLEDGED_WITHOUT_QUORUM, for 310 messages. The benchmark counted a `restart` as down from the SIGTERM, but the node votes while it hands over, and two others
   had just crashed. It now counts from the exit. The same seed then passed.

**Can the gateway's storm fail?** Two planted bugs, seed 103. Confirming a commit before it is stored gave stale answers. Forgetting the producers' leases at a restart stalled the clients.
