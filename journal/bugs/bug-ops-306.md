# OPS-306, REV-314: a listed group did not run, and nothing showed it or tried it again

**Found by** a model that had not written the code, on real processes. REV-314 was found by reading.

**How it showed.** A node was restarted while a group was off its list, and the group was listed again. It never started, but `/ready` answered 200 and `tally doctor` exited 0. A group whose port was busy at the start stayed down after the port was free.

**Cause.** `HostedGroups` threw away a list that was longer than its places, and counted as absent only groups that it had tried. It retried only faults of the disk. `Doctor` took a group that did not answer for a stopped node.

**Fix.** The list is kept, and every listed group that is not serving is absent, with the reason. A busy port is retried every 5 s. `tally doctor` fails if the process answers for one group of a file and not for another.

**Cost.** A longer list now also takes off the groups that it omits, where the whole edit used to be ignored.

**Test.** `HostedGroupsTest.aListedGroupThatDoesNotRunIsNeverPassedOverAndStartsOnceItsPortIsFree`.
