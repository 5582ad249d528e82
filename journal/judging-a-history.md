# Judging a history

## The problem

The peak workload has about 20 million messages. Each is sent, acknowledged, accepted by four subscribers and read back
from seven members, which makes 260 million events in dozens of processes. Every one has to be judged, by code that
cannot share the system's mistakes.

## What was chosen

**Only the documents.** The checker and the promise tests were written from the documents and the public APIs, without
reading the replica, the store, the node or the client's engine. The second receipt verifier took its formats from
protocol.md and client.md, and accepted real receipts on its first run, so those pages are enough to write a verifier.
The one format they lacked was the roster file's, which is now in node.md. One caveat: the public `Receipt` class, with
its few lines of checks, had been seen beforehand. The `Verifier` behind it had not.

**The publisher's side counts for itself.** A history takes a message's sequence number and content from the test, not
from the library's answer. Otherwise a library that renumbered a retry would write a history that agrees with itself.

**One partition at a time.** Every promise speaks of one partition. A recorder sorts events into 256 shards as it writes,
so the checker needs no sort and holds only the messages of the shards in hand. The first witness of an offset sets what
is there, and later ones are compared and dropped, so readers cost time but no memory.

**48-bit fingerprints from two CRCs.** A cryptographic hash would cost each subscriber about a microsecond per kilobyte,
in the process whose latency is being measured. The liars do not aim at the checker's fingerprints. Receipts are checked
with the real hashes.

**Missing evidence is not a pass.** A file that was never closed is refused. A member that was not read back lacks every
message. A promise test demands that each fault took effect, and that every acknowledgement's receipt was verified.

**Progress is owed while liars are active.** A send must be answered once it has waited out the patience with at most f
members faulty. Counting from the end of all faults would excuse a censor that never stops.

## Measured

`LargeHistoryTest` with `-Dhistory.messages=20000000`: 6,000 partitions under Zipf's law, the busiest with 2.2 million
messages, fan-out 4, seven read-backs. The file has 6.7 GB, or 26 bytes an event. It was judged in 17 s with four threads
and a 2 GiB heap, and the one altered delivery was found. No other layout was built.

## What the promise tests found

**A stale answer without its mark (P7).** A node on an old disk took questions while cut off, and answered them after it
had announced that it was catching up. The node now starts such questions again. The first test hit this by luck: asking
through the library without a pause did not find it again on the faulty code. `WireStalenessProbe` keeps 500 questions waiting
on one connection, and failed there at its first run.

**A collapse on two busy cores.** With 12,000 messages over 6,000 partitions and one member killed, at least 1,729 were still
unacknowledged after 180 s, and the nodes kept falling back to catching up. The cause was not isolated. After the replica's
patience was rewritten, among other changes, the same test passed twice there, in 93 s and 76 s.

## Limits

- Memory grows with the largest shards. Twenty million messages in a single partition were not tried.
- The check that nothing is acknowledged without a quorum compares clocks. On several machines, shorten each recorded
  fault by the clocks' error.
- A history shows that an acknowledged message was not lost, not that five disks held it. The tests get at that by
  slowing three disks, and by wiping two in a power cut.
- The verifier of receipts knew one roster, and refused all 4,880 receipts of the [first benchmark run with a change of keys](waves-on-separate-machines.md). It now follows the changes that a receipt carries. It still refuses small and anchored receipts.
