# The final sweeps with resizes, and a whole run of the planted bugs

## Mixed seeds

Every run had fresh seeds. Each was ended when newer code was ready or time ran out. The two to twelve seeds that were under way then are not counted, and those tend to be the long ones. A seed with resizes takes 6 to 9 s of CPU on a crowded machine.

| Code | Options | First seed | Seeds | Failed |
|---|---|---|---|---|
| b87fc61e7 | `--resizes --mixed` | 31000000 | 341 | None |
| The same, with the changes of ae0ada942 and 7c6e71b52 | `--resizes --mixed` | 31100000 | 252 | 31100115 |
| The product and simulator of 50f5c554c | `--resizes --mixed` | 32000000 | 1,523 | 32000971, 32001224, 32001360, 32001493 |
| The same | `--resizes --mixed` | 32100000 | 758 | None |
| The same | `--resizes --mixed` | 32200000 | 646 | 32200441 |
| The same | `--mixed` | 33000000 | 124 | None |
| The same | `--mixed` | 33100000 | 287 | 33100235 |

So 6 of 3,338 seeds failed on the final product, and 5 of the 2,927 that had `--resizes`. None lost a message or delivered a wrong one, and no cause lies in a resize. **None of them is fixed.**

| Seed | Cause |
|---|---|
| 32000971 | The product's, and new. A lying mirror answers each request after 9 s, just within the timeout, with nothing. The reader goes back to its member, where the topic's 4.5 s of retention have passed meanwhile, and jumps to the trim point. `Fetcher.skip` then lets it try the mirror again at once, so it never reads a message while the topic is written to. The likely cure is to keep the minute's rest from mirrors across a jump, unless the mirror had brought something. It was not tried. |
| 32200441 | The simulator's. It had flipped a bit in one copy of a running node's stamp, and a later flip left neither copy sound. The store refuses such a folder and says what to do, but the simulator's trial of the damage does not expect that. |
| 31100115, 32001224, 32001493 | The open [CLIENT-611](../bugs/bug-client-611.md). A restarted publisher first heard members whose clocks were seconds behind, and its dead predecessor fenced it. |
| 32001360, 33100235 | Probably the same. A restarted publisher was fenced with `--clocks-apart`. The dates that it had heard were not traced. |

## Planted bugs

All 323 ran before the last changes to the product: 52 by seeds on 7c6e71b52, and the rest by their tests on a2876bece or 83b87ad15. Six got through, and two were caught only late or by accident. None of the eight showed a fault of the product.

| Bug | What happened | Now caught by |
|---|---|---|
| `leaves-vacant-seat-leads` | 300 seeds missed it. A vacant leader costs only a view change. | An existing story, which limits the pause after a leave. |
| `rounds-unbounded` | 400 seeds missed it. Only one in fifty has a flood. | A new test, which counts the proposals that a replica keeps. |
| `away-while-behind-for-ever` | Its test passed. A needed node that is away now serves clients all the same, so its standing no longer showed it. | The same test, which also asserts that every node has returned. |
| `trims-while-a-decision-is-owed` | Its test passed. | Another existing test of that class. |
| `suspension-goes-unnoticed` | Its test passed, probably since a leap of the clocks no longer ages a record. | A new test, in which a revoked app publishes after all machines were suspended. |
| `no-beat-during-a-sync` | Its test passed. | A new test of the rule itself. It does not show that the rule is still needed. |
| `leaves-credentials-live-on` | It took 173 seeds. | An existing unit test. |
| `forgotten-prepare` | The tool reported seed 146, in which a publisher was fenced as in CLIENT-611. The bug had probably only shifted the timing. Seed 147 was the true catch. | An existing story. |

The last row shows a weakness of `tools/planted-bugs`: any failure counts as a catch, if that seed passes without the bug. So read the invariant that it prints.

On the final product only 37 ran again: those whose own file, or a file that they change, had changed since a2876bece. That includes those above, but for `away-while-behind-for-ever`, which was seen to fail its new test on 83b87ad15. All 37 were caught. **The other 286 have not run on the final product.**
