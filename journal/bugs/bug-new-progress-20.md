# NEW-PROGRESS-20: a large survey was sent again and again, and pushed out the votes behind it

**How it showed.** The second reading of the fix of [KN-9](bug-kn-9.md) found it, and it showed in two tests. After two recoveries of a full group a survey has 11 to 12 MB. On a line of 20 MB a second it was sent 7 times, and on one of 2 MB a second 101 times in 12 s.
On a real link, the heartbeat behind one such survey was dropped. Either way the peer asks for another, so votes may never get through (P8).

**Cause.** A peer asks with every heartbeat until its survey has arrived, and each question was answered. A survey that travels for over a second also counts as a silence, after which the peer asks anew.
And the survey counted against the 8 MiB that may wait for a peer.

**Fix.** After a survey of over 8,192 heights and bases, a question counts only once the peer shows that it has had that heartbeat or a later one, or has restarted. So a lost survey is still sent again.
A node that may not yet confirm heartbeats now states the last one that it has had as a negative number, which confirms nothing. The votes' queue holds 8 MiB beside the size of the last survey.

**Tests.** `LargeSurveyTest`, on replicas in memory, and `VotesBehindASurveyTest`, on real sockets. Both failed before the fix. No whole node was run at that size.

**Cost.** A large survey that is lost is repeated one round trip later. Votes still wait behind the one survey. A peer that does not read can hold up to two surveys' worth more of memory.
