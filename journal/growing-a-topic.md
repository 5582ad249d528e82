# Growing a topic

## The problem

A topic had the partitions that it was created with, for ever. The format already allowed a further placement, so the work was in who learns of it, when, and what growth multiplies.

## How a running client learns of it

| Option | Cost where no topic grows | Why it lost or won |
|---|---|---|
| Each client asks f + 1 members every few seconds | 15,000 questions a second for 15,000 clients (calculated), and a timer in every idle one | A rare case would tax the common one. |
| Look again whenever a batch names a higher governance height | A look-up by every client after every command, which any member can log | An idle partition shows nothing, so a subscriber would miss a new one that is busy. |
| Nodes announce a growth on every connection, and the client asks that node for the proof | Nothing | Chosen. A client already holds f standbys, so one honest node tells it. |

A connection that opens later must hear too. A list of the topics that have grown has no bound, and a bare "something has grown" would have a gateway ask about each of its topics on every new connection.
So the notice has 64 bits, one for each hash of a name. A node answers "nothing new" from memory.

The first design sent only a topic's first placement with a look-up, and left the rest to that notice. A command that publishes one line would then have picked its key's partition by the old count every time.
So the answer has all placements under one checkpoint, and a topic may have 64.

## Where a new partition starts

"From offset 0" is wrong in one case. A lying home hides a growth of last year from a new subscriber that starts at the end, which then hears of it from a standby, and takes a year of history for news.
Such a subscriber waits for a quorum anyway, whose notices come before their answers. If any names the topic, it asks a quorum before its start is fixed.

Saved positions need no new field. A reader saves a start for every partition when it first resumes, so a partition without one, in a later placement than one that has, was added since.

## Exactly once

The study proposed to fix the count for the life of a publisher ID. That is not needed: a message gets its partition once, before it has a sequence number, and an app that sets its own numbers must name the partition.
A fixed count would have kept a named publisher off the new partitions for ever.

## What growth multiplies

A partition's budget of publisher IDs belonged to its topic. A liar could have created a topic of one partition, with a budget of 1,024 and thousands of assigned rows, and grown it to 10,000.
To charge the assigned rows at the growth would let an owner drain its rivals' stocks, and to refuse the growth would let them block it. So a new partition gets the budget that a new topic would,
and assigned rows reach it only with the member's next command, which its client logs by itself when it is refused there.

## Provisional IDs

A new topic is in the catalog before its checkpoint, and clients wait for that. A growth enters its topic only with the checkpoint. Otherwise a look-up of a topic that had worked for years would wait
whenever group 0 stopped between the two.

## In the simulator

`--growth`, which one mixed seed in four draws, has a quorum grow plain and encrypted topics during the storm, also into other groups. The liars drop the notices and cut the proofs short, and subscribers are told of nothing.
Its first 50 mixed seeds had 259 growths and 475 such lies, and found no fault.
