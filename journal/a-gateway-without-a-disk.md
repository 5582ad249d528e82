# A gateway without a disk

**Problem.** Kafka's clients expect their broker to remember two things: each idempotent producer's sequence numbers, and each group's offsets.
The gateway must keep both when it is killed and its machine is lost. None of the options below was timed; the counts follow from the design.

## Where to keep them

| Option | Why not |
|---|---|
| A local file | Lost with the machine. |
| A topic that is read from the start, as Kafka's own | There is no compaction, so a start would read 30 days of commits. |
| The same with snapshots | It needs a snapshot format, a search for the last one, and a rule for who may write. |
| **A publisher's last message** | Chosen. |

Members already prove any publisher's latest slice, because a restarted publisher needs that. So a name is hashed to a publisher ID of the app, and
the value is what it published last. That gave authentication, fencing and expiry with no change to any node. The price is one publisher ID for each
name, for ever, and that a commit writes all of a group's offsets. Commits that pile up behind a write are merged.

## Groups without an ID each

That price was too high for groups. Tests and scripts commit under a new name at every run, and at the least budget about 210 names locked the app's new groups out for good.
None of the options below was timed either.

| Option | Why not |
|---|---|
| An expiring ID for each group | It lives for an hour at most and offsets for 30 days, so something lasting must still say where they are. |
| In the claim's register | Every commit would delay the producers' runs, and all groups would share 1 MiB. |
| Shared tables for native readers too | They hold no claim, so readers of different names would race for one compare-and-set, and a busy one could starve the rest. |
| Drop the oldest group from a full table | A flood of throwaway names would erase the offsets of a job that runs weekly. |
| **Eight tables that only the claim's holder writes** | Chosen. 640 names took 9 IDs. |

It removed the list of names, the open register for each group, their limits and the two timers that closed them. The price is that a commit writes its whole table, and first asks a quorum whether a
native reader of that name has saved. Both values count the native saves that they follow, which shows the later one without a clock. Their offsets or times would not: taking a register over writes its old value again.

A wrong guess: that the later write winning was enough. A reader that was still running would then have undone confirmed commits, where it used to be fenced. So a commit still takes its register over.

## Refusals that prove nothing

`OVER_QUOTA` became `POLICY_VIOLATION`, and a right lost under way `TOPIC_AUTHORIZATION_FAILED`. Both tell a producer that nothing was written, while a member may have kept the slice. They are now
`REQUEST_TIMED_OUT`, which clients already take for an unknown outcome. The retry of a batch whose right is gone stops in the gateway, and there the final error is true of that request.

## Answers that make a producer renumber

On an overloaded machine, the test with frozen gateways and rising epochs once found 5,989 records for 5,988 sent. Its output named no contents, so the extra record is not known.
The first suspect was the client's hedging, but a slice has the same numbers through every member. Reading found two ways to a double that need no hedge, and each now has a test that failed before its mend.

**A refusal behind a timeout.** A batch is answered `REQUEST_TIMED_OUT` and is logged. The next is too large. The Java client raises its epoch and renumbers the first, which is logged again.
The client's own timeout is as long as the gateway's and usually comes first, so this takes a producer that is slow to be scheduled. It fits the failure best.

| Option | Why not |
|---|---|
| Never answer a timeout. | A stopping gateway and a refusal by the members leave the same doubt, and the producer would not learn the reason. |
| Hang up instead of refusing. | It disturbs the connection's other partitions. |
| Recognise a renumbered batch by its contents. | Two equal messages are not a duplicate. |
| **Have the refused batch sent again first.** | Chosen. The client retries in order, one batch at a time, so by then the earlier ones are settled. It costs one retry. |

**A replaced gateway's word.** One that woke from a freeze called a batch out of order that its successor had logged, and the client renumbers at that answer too. The wrong guess was that a
replaced gateway is harmless because it can log nothing new. It now confirms its claim before it gives that answer.

## Numbering a producer

The obvious mapping, one publisher ID for each Kafka producer ID, fails slowly. A producer gets a new ID at every start, and a member has 5,714
IDs in a partition for all time: a job that starts hourly would lock its member out in eight months. So IDs are lent, and what is stored is where the
producer's 0 lies in the publisher's numbers.

Putting Kafka's numbers into a hidden header would have needed no storing, but every native reader and every receipt would carry it.

**Wrong guesses, caught on paper.**

- That an ID which has never been lent starts at 0, so that nothing need be stored. An expired register looks the same, and its first batches would
  have been taken for duplicates and dropped. So every first batch asks a quorum, and stores the answer.
- That a producer has one epoch. The Java client raises it for one partition while others are still in flight, so there is one for each partition.
- That the client library's topic was good enough for finding the right error. It never changes once found, so a right that was granted later stayed refused.

**One that an attacker's review caught.** A quorum's latest proof is not always the latest write: liars can acknowledge one and keep its certificate from the rest. A new
process now writes the value back under the next sequence number before it relies on it. The log refuses that, with proof, if anything lies between.

## One batch, one slice

Kafka answers with the first offset, and the client counts on from it. The library cut slices at 64 KiB, and others' messages could come in between.
`Publisher.sendTogether` keeps a batch whole. Refusing what does not fit was the tidier rule, but librdkafka sends up to 10,000 records in a batch and does
not split one that is refused. So those take several slices, and get the offset −1 if they were in fact parted.

## Smaller choices

- **One broker.** Showing the members as seven brokers would have let clients' own retries and metadata fight with the library's.
- **The high watermark comes from a quorum** when a consumer starts or jumps. kcat takes a watermark equal to its offset for the end of the partition,
  and would otherwise stop early whenever a member was slow.
- **Compressed batches are unpacked to a bounded buffer first.** Kafka's iterators allocate what a record claims to need.
- **Receipts are a topic**, so that any client in any language can fetch them.
