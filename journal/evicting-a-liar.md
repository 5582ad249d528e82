# Evicting a liar from its idle partitions

**Problem.** The story `equivocate` failed in the full check, with a p99 of 92 ms where 90 was allowed. Its table showed 256 changes of leader in the window, five to ten seconds after both liars had been caught.
A partition left a sentenced leader only at its first use, so a message to each quiet partition waited for a view change.

**Choice.** The member that would lead next asks for a few of the liar's partitions at each heartbeat. The others join it, as they already did for any ask against a leader that they shun, so the core has no new rule.
A member that is only late or frozen keeps its idle partitions, since it may be honest, and handing them all back takes many seconds.

Each cell is the p99 in ms from second 10 to 15 of `./tally story equivocate --seed N`. A star marks a miss of the story's limit, which is 1.5 times the calm.

| Partitions at each heartbeat | Seed 1 | 2 | 3 | 4 | 5 | 6 | Median |
|---|---|---|---|---|---|---|---|
| None, in fd4d0370 | 87 | 84 | 88 | 90* | 92 | 87 | 87.5 |
| None, just before this change | 92* | 81 | 93 | 106* | 89 | 98* | 92.5 |
| 4 | 82 | 76 | 73 | 79 | 85 | 78 | 78.5 |
| 8, which was chosen | 77 | 77 | 94 | 78 | 71 | 73 | 77 |
| 16 | 79 | 75 | 70 | 94* | 72 | 83 | 77 |

Eight is the least of these that moves all 1,715 partitions within five seconds. With seed 1 the window's slowest message falls from 244 to 109 ms.
It costs 0.04 core meanwhile, and the unaffected traffic's p99 is then 110 ms instead of 102. Twice as many partitions must later be handed back, which was not measured.

**What is left.** The rise from 87.5 to 92.5 ms was not explained, and six seeds cannot tell it from chance. The seeds still vary by over 20 ms, probably for the reason in [NEW-PROGRESS-9](bugs/bug-new-progress-9.md), so some may miss.
Only the successor asks, so a partition whose successor is an uncaught liar still waits for its first use. After an unanswered ask for a later view, the asker may not be the one that then leads.
A model that had not written the change read it, holding two members, and found no new attack.
These are simulated runs, and the change has not been timed on real processes. `StoriesTest#equivocate` is unchanged, and fails without it.

**A known bug seemed to go.** The marked test of [NEW-PROGRESS-8](bugs/bug-new-progress-8.md) passed, with 123 MiB logged. Its liars run honest replicas, which reported their own double votes and were evicted.
A real liar would not, so they now withhold that evidence, and get all 150 MiB logged as before. The test's limit is the same. Nobody else has read that edit.

**Fresh seeds.** Of the mixed seeds 918270001 to 918270200, all but 918270167 passed. That one stops making progress with and without this change. It has four members. By its trace the liar reports for a recovery and never enacts it,
and an honest member then loses its disk. That leaves two that remember their votes, so P8 owes nothing, and the simulator was wrong to expect progress.
Its rule was right and its record was not. It took a node to have lost votes only if the loss needed a witness, and a node that is rebuilt before it has signed in a recovery's views needs none.
That node still lacks its votes from before the recovery, which excused only the disk that reported. It is now counted like any other node with a wiped disk, and only if its member has ever signed.
