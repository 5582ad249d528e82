# KB-27: the planted bugs had not all been run since many changes

**Who found it.** A model that listed the known bugs and had not written the code.

**How it showed.** On f920ed1b4, with 300 seeds for each, a whole run caught 214 of the 220.

| Bugs | Why they got through | What catches them now |
|---|---|---|
| `abandoned-batches-kept`, `no-checkpoint-goes-unpunished`, `sequences-lost-at-a-trim-point`, `tags-in-a-checked-topic` | The seeds that caught them mean something else now. | A story that already existed, which each file names. |
| `accusation-taken-on-trust` | The same, and no story looked at what honest nodes repeat. | `ShunningTest#aDistantLeaderKeepsItsPartitionsThoughTwoLiarsAccuseIt`, which now does. |
| `survey-outlives-its-key` | Seed 88 failed without it too. That was NEW-CORE-91, and the seed passes with that fix alone. | Seed 340, with that fix. |

Each of the five stories was seen to fail on its bug.

Since records age by monotonic clocks, `stated-time-unchecked` and `voter-never-wary` get through. That is open.
A version of those tests in which the lying leader's clocks gain smoothly first failed without any planted bug. A message that only the liar had was not logged in time. With that wait left out, nothing was trimmed early, but neither bug was caught.
