# Telling when a group is halted

## The problem

Three of seven members restored a backup. Nothing could be published, yet `status` printed "7 of 7 members are current" and exited 0,
`doctor` found nothing, and the console was green. The same happened when proposals were lost. Every tool went by *standing*, which says
that a node has caught up, and nothing about votes.

## Options

| Option | Why not |
|---|---|
| `status` publishes a real message | It needs a topic in every group that every app may write to. Creating one uses a governance record and moves the placement of later topics, and a node has no credential with which to do the same for its readiness or its alerts. |
| A checkpoint, or a view change, on demand | Clients would gain a way to make consensus work, which needs its own rate limit. A checkpoint in the governance log stays for ever. A view change passes while proposals are being lost. |
| "Work waits, and nothing at all was certified" | Liars defeat it by letting their own apps' batches through, and it calls a group well that certifies one publish in fifty. |
| Count locked batches as waiting work | A lying leader can leave one replica locked in an idle partition, and so raise that member's alert. |
| **Count the voters, and time the oldest slice that is next in line** | Chosen. |

These were weighed by reading the code, and only the last was built.

A probe looked like the proven measure, but it proves less than it seems to. While a quorum of honest members is well, counting gives the right answer
too. Without one, the liars decide what is certified, and can pass a probe and refuse the next publish. The apps' own publishes are the one test that
they cannot pass without the exchange working. That test costs nothing, and replicas already time every slice.

## Why two liars cannot sway it

A node judges by what it holds itself, and `status` wants a quorum of nodes to be content. Five honest nodes are a quorum without the liars. In
a halt every honest node is shown the late slice, so only the two liars can be content.

That needs liars to be unable to keep a slice waiting at an honest node, and at first they could. A replica that got a signed slice from a peer
passed it only to the leader. With a lying leader it then complained alone, for ever. So any replica now shows a slice to all once it has waited 3 s under one leader,
within the ration that already limits this in an overload. `LongestWaitTest` fails without that.

The limit of 10 s covers those 3 s and two lying leaders in a row at the least patience. In a heavy overload a publish can take longer, and the
tools then say "halted" although some publishes get through. The message gives the wait.

## Readiness

A halt makes `/ready` fail, because its use is to say that the next member may stop. `/health` stays 200. A node that was cut off was already
unready, so routing by readiness could never have worked, and [operations.md](../docs/guides/operations.md#the-http-port) now says so.

## A test message, when counting cannot tell

Counting gave one wrong answer. In an idle group with one member out and two liars that sent heartbeats but would not vote, `status` exited 0.
That is three faults, but the command promises to exit 0 only if a publish would be acknowledged.

| Option | Why not |
|---|---|
| Fail whenever a member is out and nothing was certified lately | One stopped node, or one liar, would fail `status` in an idle exchange that works. |
| Have the nodes sign a nonce | A liar that sends heartbeats signs that too. It is not a vote. |
| Publish to the governance log | It is kept for ever, so a cron job would use up its member's share. It tests only group 0. |
| **Publish to a topic of the member's own, and only when fewer than a quorum plus f are well** | Chosen. |

The first table's objection holds for a probe that always runs. This one leaves a sound exchange untouched, and costs a member one topic. Nodes needed no change, and so offer nothing new to abuse.
Random publisher IDs would have failed the 33rd run in 17 minutes, so an app's runs share an ID for ten minutes.

## What is left

Liars can vote for the test message and refuse the next publish. The tools other than `status` still go by counting alone.
