# Simulating recoveries, expiring IDs and uneven links

**The problem.** Random runs never had a recovery, used only named publisher IDs, never read a write back from another process, and gave every link the same delay.

**What we built.** Five options, which [the guide](../../docs/internals/simulator.md#recoveries) describes. Without them a seed means what it did: the first forty sent the same bytes before and after.
When a plan is made, the checks first require that it keeps all that an honest reporter holds. They then rewind their own record of each log to the base, and go on with every invariant.

**What they found,** in over 4,000 seeds: [NEW-SIM-1](../bugs/bug-new-sim-1.md), [2](../bugs/bug-new-sim-2.md), [3](../bugs/bug-new-sim-3.md), [4](../bugs/bug-new-sim-4.md), [5](../bugs/bug-new-sim-5.md), [6](../bugs/bug-new-sim-6.md), [7](../bugs/bug-new-sim-7.md), [8](../bugs/bug-new-sim-8.md), [9](../bugs/bug-new-sim-9.md) and [10](../bugs/bug-new-sim-10.md).
All need a recovery. Expiring IDs, registers and uneven links found nothing without one.

**Checks that were wrong for these runs,** and why. The first three also apply to the stories of recoveries.

| Check | What it now allows | Why |
|---|---|---|
| `LOCKED_BATCHES_ARE_KEPT`, `RECOVERY_KEEPS_WHAT_WAS_SYNCED` | A node that knows a recovery drops a lock that outranks or misses the base, and a commit from before. | protocol.md has it do so, under "Enacting". |
| `P7_CATCH_UP_BEFORE_ANSWERING` | After a recovery, a peer's height counts only once that peer knows the topic. | It can hold imported batches sooner, and says nothing of them. `EmptyQuorumAfterARecoveryTest` shows that nodes which are current but still empty deny no topic. |
| `NO_FALSE_DATE` | A batch names a governance height that was certified and then lost. | A base may name one. |
| `NOTHING_IS_DROPPED_EARLY` | A node that does not know the recovery jumps to a lost trim point, and a subscriber is told of such a gap. | The threat model says that it can be fed the lost branch. |
| `P1_NOTHING_IS_LOST` with `--recoveries` | The plan lists a loss that only a liar's uncertified lock proves. | The guide says that such a batch may never have been acknowledged. In the seed that showed it nobody had attested it, and its three honest holders had lost their disks. |
| `LIARS_CANNOT_HARM_A_STANDING` | With recoveries it begins only once a quorum of honest members votes. | A liar's node may stay halted. Nobody can lead then, and every leader is accused. |
| `PROGRESS` with `--expiring-ids` | Two minutes more. A job ends at its first unknown outcome, since each further slice under its expired ID would take two minutes again. | A publisher looks that long for a proof that has been trimmed. |
| `P6_NO_FALSE_FAILURE` after a loss | `FENCED` for a restarted publisher, and `OUTCOME_UNKNOWN` for one that may have been shown a lost number. | An earlier run with a later clock can have a slice under way above that number. |

**The last failing seeds,** all of commit 83f8fe25, and what each turned out to be.

| Seed | It broke | Why |
|---|---|---|
| 6200227 | `P5_READABLE_WHEN_CUT_OFF` | The check was wrong. It cuts off one group, and required `possiblyStale` on every message of a topic that lay in two. The member's node in the other group had its quorum, and [the mark](../../docs/guides/client.md) speaks of the source. It is now required of every message from the node that is cut off, and the seed passes. |
| 6200175 | The limit of five million events | Twenty nodes were still in a storm of three minutes, with two recoveries. With a higher limit the same run resumed publishing some 12 s after the storm, and kept every invariant. The limit is unchanged, so a run of that size can fail in this way. |
| 6200092 | `HONEST_MEMBERS_CAN_RECOVER` | [NEW-SIM-10](../bugs/bug-new-sim-10.md). It passes with that fix. |
| 6100251, 6300236 | `PROGRESS` | A job kept its own ID through an outage, and the proof of its expiry was trimmed. Its slice ended with `OUTCOME_UNKNOWN` after the two minutes that [the protocol](../../docs/reference/client-protocol.md#when-an-id-has-expired) states, and the messages queued behind it began two minutes of their own. Both pass now that the job ends there. The library is unchanged: it is slow to fail such a job, and claims nothing false. |

Some earlier failures were replayed too, each on its own commit. Seeds 4400269 and 4400275 pass with that change to the check of P5 alone. Seeds 5100490, 5500447, 5700037 and 5700169 pass once the case of NEW-SIM-8 is excused.
In 4100241 the governance log had been trimmed, which is NEW-SIM-2. In 5100129 and 5100328 the simulator wiped strayed nodes after it had counted them towards the calm's quorum, and it now waits for that first.

**What they do not check.** With `--links`, no check forbids accusations, since a distant leader may be accused. In a partition that has had a loss, a start by time is not checked.
A read of a register that fails with `UNAVAILABLE` is asked again. Liars forge no claims in their reports. Runs with `--politics`, `--rosters` or several groups end at a plan that loses decisions.

**Second reading.** We read every change to the checks against the protocol, the recovery guide and the threat model. None hid lost data or a wrong answer. Four allowed more than their reasons do, and are now narrower:

- A commit at height 0 could be lost in any run. Only a recovery writes one, so only a node that knows a recovery may lose it. This was the one check that had become weaker in runs with none of the new options.
- A certificate on a lost branch was spared `P1_CERTIFIED_MEANS_DURABLE`. It needs its quorum of commits like any other.
- A node on a lost branch could jump to any height. It may now jump only as far as a lost checkpoint has trimmed.
- After a loss, any publisher with an outbox could be `FENCED`. Now only one may whose clock is behind that of an earlier run, which is the reason in the table.

The rules for locks and commits are those of "Enacting", and `OUTCOME_UNKNOWN` after a loss is in the threat model. The two minutes are in client-protocol.md. The rule for catching up we judged by reading alone.
We traced seeds 4400037 and 4500085 on 7f80ff4a, in which an honest leader was accused after a recovery. In both, honest members were still unfit, no quorum was voting, and the slices had waited for seconds.
In that state a replica counts every late slice against its leader, even one that owns up to strain. It takes more than f members that do not vote, so the check may wait for honest voters.
Two excuses were left that were weaknesses of the product: [NEW-SIM-8](../bugs/bug-new-sim-8.md), and a look-up that races a trim, which can fail with `UNAVAILABLE` at its timeout though the exchange is well. Both are fixed, the latter as [NEW-CLIENT-30](../bugs/bug-new-client-30.md).
With the narrower checks we ran `SeedsTest`, five classes of recovery stories, seed 29 with `--losses` and seed 7100020 with `--losses --rosters`, and no wider search.
