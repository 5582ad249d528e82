# NET-1: a distant member that missed seconds of a busy partition never caught up, and called itself ready

**How it showed.** A member 250 ms away was paused for 12 s, beside 4.9 MB/s in one partition. It fell further behind for as long as the traffic lasted, while `/ready` answered 200. When two others went down, the partition stopped.

**Cause.** A partition was fetched one range at a time, which is 1 MiB or 256 batches for each round trip, whatever the link carries. Readiness went by the standing alone, which must not wait for a target that moves (P8).

**Fix.** Once a range has come full, `StripeFetcher` asks all peers for the stripes that follow, three each and 32 in all, and hands them over in order. A peer that answers slowly, short or not at all loses its stripes. The query for the next range goes on
as before, so liars can only take the gain away. A peer is also no longer asked about more partitions than its replies have room for, which had left the other peers idle. A node is not ready while more than f peers are over 3 s ahead of it in any partition.

There is still a ceiling, of about 16 MiB for each round trip. That is more than one TCP connection carries with Linux's usual buffers, and a partition's live traffic has only one.

**Tests.** `DistantMemberTest`, which now demands that the member is level again, and `FarBehindTest`.

On real processes, with the workload that first showed it, publishing went on at about 930 of 1,200 messages a second while the two others were down, where it had stopped.

**A test that rested on the bug.** `RebuildTest` counted on one batch of 1 MiB for each round trip, so that 40 of them would take seconds. With stripes the node was current 4 s after the power cut, and voted after 6 s, just before its first
line of progress was due. The node was right and the premise was wrong. The test now has 160 batches, and rests on `CatchUpThrottle`, which allows 8 MiB at once and then 8 MB a second while the others serve clients, on any machine.
What is left after the power cut takes over 11 s at that rate, and is about ten times what a count that is a second old can hide. No step or assertion has changed. The power cut still comes after a third, and the node must still fetch less than the whole after it. In one run on an overloaded machine it passed: the node fetched 7.4 MiB a second, also after its source had died, and logged three lines of progress in the 16 s after the power cut.

**Cost.** A node that is catching up holds about 32 MiB more, and fetches about an eighth of a long partition twice. No message has changed.

**Second reading.** A node that falls behind while it is in touch still calls itself current, though no longer to operators ([NEW-OPERATOR-5](bug-new-operator-5.md)). P7 is about one that returns, and `HomeThatIsFarBehindTest` shows that its clients publish, read and learn the true next sequence number all the same. We read `StripeFetcher`, and found no way for a liar to do more than slow it.
