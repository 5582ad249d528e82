# Journal

Each page records one decision: the problem, the options that were tried, and what failed.

- [A cheaper store, and a disk that tires](a-cheaper-store.md)
- [A console without a login](a-console-without-a-login.md)
- [A frozen member, in a third of a second](a-frozen-member-in-a-third-of-a-second.md)
- [A full disk, and repairs from peers](a-full-disk-and-repairs.md)
- [A gateway without a disk](a-gateway-without-a-disk.md)
- [A second verifier](a-second-verifier.md)
- [An overload that does not feed itself](an-overload-that-does-not-feed-itself.md)
- [Attacking the shares](attacking-the-shares.md)
- [Attacking the vetoes](attacking-the-vetoes.md)
- [Attacks that worked](attacks-that-worked.md)
- [Auditing without touching](auditing-without-touching.md)
- [Milestones and the baseline](baseline.md)
- [Catching up in the client](catching-up-in-the-client.md)
- [Changing the roster](changing-the-roster.md)
- [Cheap clients](cheap-clients.md)
- [Checkpoints and trimming](checkpoints-and-trimming.md)
- [Choosing a collector, and its sizes](choosing-a-collector.md)
- [The cost of a frame](cost-of-a-frame.md)
- [Cutting blocks at the trim point](cutting-blocks-at-the-trim-point.md)
- [No cycles between packages, and one rate limiter](cycles-and-one-rate-limiter.md)
- [Deciding together](deciding-together.md)
- [Drawing 6,000 leaders](drawing-six-thousand-leaders.md)
- [Every veto lets go](every-veto-lets-go.md)
- [Failing over, and coming back](failing-over.md)
- [Founding without a trusted party](founding-without-a-trusted-party.md)
- [Fuzzing past hashes and signatures](fuzzing.md)
- [Holding overload at the door](holding-overload-at-the-door.md)
- [How long the check takes](how-long-the-check-takes.md)
- [How votes are signed, where they go, and how often](how-votes-travel.md)
- [Thousands of TLS identities in one process](identities-in-tls.md)
- [Injecting faults into real processes](injecting-faults.md)
- [Judging a history](judging-a-history.md)
- [Judging whole members](judging-whole-members.md)
- [Leader changes that do not feed themselves](leader-changes-that-do-not-feed-themselves.md)
- [Long histories, measured](long-histories-measured.md)
- [Many groups](many-groups.md)
- [Measuring a run without fooling ourselves](measuring-a-run.md)
- [Modelling the core](modelling-the-core.md)
- [The appending thread never stands still](never-standing-still.md)
- [The peak on separate machines](on-separate-machines.md)
- [One assembly, and one set of lies](one-assembly-and-one-set-of-lies.md)
- [One envelope per sync](one-envelope-per-sync.md)
- [One gateway for an app](one-gateway-for-an-app.md)
- [Packing the journal](packing-the-journal.md)
- [Kafka producers on publisher IDs that expire](producers-without-a-pool.md)
- [Checking the promises after the rewrite for speed](promises-after-the-rewrite.md)
- [Proving who and where](proving-who-and-where.md)
- [What identifies a publisher](publisher-identity.md)
- [Publisher IDs that end](publisher-ids-that-end.md)
- [Recovering beyond f](recovering-beyond-f.md)
- [Rejoining after amnesia](rejoining-after-amnesia.md)
- [Resuming a publisher's sequence numbers](resuming-a-publisher.md)
- [Rights and rates under a lying leader](rights-under-a-lying-leader.md)
- [Running Kafka under the same load](running-kafka-beside-it.md)
- [Serving clients without slowing the replica](serving-clients.md)
- [Shares that come back](shares-that-come-back.md)
- [Simulating halts](simulating-halts.md)
- [Simulating the exchange](simulating-the-exchange.md)
- [Steady under load: pacing, patience and compiling](steady-under-load.md)
- [Stopping gracefully](stopping-gracefully.md)
- [Storms: checking the promises from outside](storms.md)
- [Overload must not become a stall](surviving-overload.md)
- [Syncing the journal, and telling a tear from rot](syncing-the-journal.md)
- [Tags in place of signatures](tags-in-place-of-signatures.md)
- [Telling when a group is halted](telling-when-a-group-is-halted.md)
- [The cost of a delivery](the-cost-of-a-delivery.md)
- [The three fault workloads](the-fault-workloads.md)
- [The first failover](the-first-failover.md)
- [What a batch costs the replica's thread](the-replicas-cost-per-batch.md)
- [The threads of a node](threads-of-a-node.md)
- [View changes: one kind of proof, and the only repair](view-changes.md)
- [Watching a node without touching it](watching-without-touching.md)
- [What counts as evidence](what-counts-as-evidence.md)
- [What the new promises cost](what-the-new-promises-cost.md)
- [When a client changes member](when-a-client-changes-member.md)
- [When retired keys leak](when-retired-keys-leak.md)
- [When the disk slows down](when-the-disk-slows-down.md)
- [Where the brokers' CPU goes, and what it buys](where-the-brokers-cpu-goes.md)
- [Writing once or twice](writing-once-or-twice.md)
