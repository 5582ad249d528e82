# Deciding together

**The problem.** Any app could create any topic, and nothing could be changed or deleted. A member issues its own credentials, so
counting apps' votes would count nothing. These choices were made by argument; none was measured against another.

**How a member speaks.** The authority could have connected as an app, so that the slice's signature was its vote. That gives replay
protection for nothing, and replayers would check no signature. But the office that holds the authority key has no network, and a roster change needs
approvals that stand alone. So a vote is a signature of its own over the motion's hash, and any app carries it. The price is a signature check for
each vote in every client's replay. Replays are stopped by a nonce in the motion, and by making a rejection final.

**One mechanism.** Revoking, narrowing and the like could have been commands of their own, each with its own replay rule. Instead everything is a
motion, and each change says whose own affair it is. The same code then decides, shows the difference, and tells who can grant it.

**No staleness.** A motion could name the state that it was written against, and lapse if that changed. But a topic's owner can change it alone, and
could so have killed every motion to delete it. Changes therefore state results, and are shown against the present.

**Common names.** The fixed command `topic create NAME` and all workloads use names without a member in them. They stay valid, and count against
whoever asked first. That member gets no right to narrow access there, or squatting on `releases` would have been a way to censor.

**A deleted name is never reused.** A generation number would allow reuse, but every saved position, receipt and cached look-up would then have to
carry it and every reader compare it. Retiring the name needs nothing from them.

**Deleting is a retention.** A deleted topic is closed and keeps 1 s, so the ordinary checkpoints trim it and the store needed no change. For that
a checkpoint now states its retention: the marks that a replica keeps depend on it, and a replica that is catching up can adopt a checkpoint before it
has the governance height behind it. Looking the retention up would have let such a replica compute other checkpoints than its peers.

**A deleted topic's partitions stay on their owner's account.** They used to leave it, though not their group's, so a liar whose topics a quorum deleted seven times
had used the group up. Ceasing to count them in the group is not sound. Each keeps about 1.5 KB, one small record makes thousands, and surveys and recoveries list at most 50,000.
Freeing them is the real cure, and is not built. A replica that drops a partition can no longer bring a lagging peer to the checkpoint that trims it, so the store would have to drop a log by itself.
The price for now is that an honest member needs a quorum to raise its limit once it has created that many, deleted or not.

**A share for the courier.** A stolen app could use up its member's 20,000 governance records, and with them the room for its own revocation. Apps named
`authority` now have a share apart.

**Issuing stays offline.** Logging every credential would make the list complete, but 17,000 clients would each replay 17,000 records. The office keeps
the list, and only revocations are logged.
