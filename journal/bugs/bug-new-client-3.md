# NEW-CLIENT-3: a client took the lost branch of the governance log, and a quorum seemed to confirm it

**How it showed.** After a recovery that lost a topic's creation, a client found or listed that topic, with no mark. There were three ways.

- Its honest home was slow for a second, and a liar stepped in. The fix for [LIB-8](bug-lib-8.md) had made that easy, since it asks the others after half a second.
- Its home served the lost branch. The quorum showed no higher head, which passed for confirmation.
- It had read the branch before the recovery, and kept it. That takes no liar.

**Cause.** `GovernanceReader` ignored the `KeptHead` in the members' answers, which subscribers use.

**Fix.** It asks for that when the member in use names a recovery, and takes it from every quorum's answers about the end. `GovernanceLog` then refuses lost ranges, and a log that holds one is read again.

**The look-up.** That left a look-up that succeeds, which asked no quorum. So a lying home that denied the recovery could still show a lost topic, and so could a following group on the lost branch, or the client's own memory.
Now `topic`, a subscriber's start and every query confirm the topic with `LostDecisionsCheck`. It pings group 0 until a quorum knows of no later recovery than f + 1 members name. If there has been one, it learns what that kept, tells every reader of the log, and looks again.
A quorum has enacted the recovery and shares an honest member with the quorum that answers, so that finds it. A publisher's own look-up does without: no partition ID is given out twice, and a message to a lost topic fails ([NEW-CLIENT-9](bug-new-client-9.md)).

**Without a quorum no fix is possible.** Take two runs in which a new client reaches only member A. In the first, A is honest, the topic exists and there has been no recovery. In the second, a recovery has lost the topic, and A is a liar that sends the same bytes as in the first.
It can, since all of them were signed before the recovery. The client cannot tell the runs apart. P5 has it find the topic and read in the first, so it does in the second. That is the stale answer that P5 allows. It is not remembered as confirmed, and `listTopics` gives it with a mark.

**Test.** `LostGovernanceFromAnotherMemberTest`, with one method for each way.

**Cost.** After a recovery of group 0, a client's first reading asks every member once. Without f + 1 answers that takes up to 2 s, in each reading.
A client that looks a topic up shakes hands with every member of group 0, whatever group the topic is in, and waits for the fifth answer. Without a quorum there a look-up takes up to 4 s more, or 6 s after a recovery, and those of the next 10 s do not wait.

**Second reading.** By reading only, what was kept is believed only from f + 1 members, and outlives a fresh reading of the log. Nothing was found beyond what remains.
