# An outsider's trial of guests and disputes

A model that had written none of this code used the release of 0433b73d7, unpacked outside the checkout. It wrote [the script](an-outsiders-trial.sh) from the guides and the commands' help, before it read any code. A [second trial](#a-second-trial-on-four-cores) has since added to it.
Then it read the code, and tried to break guests on five more node processes with two groups.

## The trial

Four nodes with two groups were founded by deploy.md. They took a million payments of 1 KB in 8 partitions. A guest was admitted, and tried 14 things that it must not reach, before and after three members had changed their node keys.
The payment then expired. Its receipt was `NOT CONCLUSIVE` until `tally anchor` renewed it, and a copy that had never been anchored was refused. With every node stopped, the receipt was `VALID` and the period `WHOLE`, with a million rows of CSV. A missing file was named.
**So the guides were enough.** No command had to differ from theirs.

| Step, in seconds | 16 cores at a load of 100 and more | 16 cores for the nodes and the commands alone |
|---|---|---|
| Publish the million, in two commands | 104 | 13.8 |
| `find --key` | 39.0 | 3.1 |
| `find --header --contains` | 26.5 | 3.2 |
| Export the period | 26.1 | 5.1 |
| Anchor it, and renew it later | 13.2, 8.8 | 3.8, 3.5 |
| Verify it all | 4.9 | 1.8 |
| Verify it into CSV | 10.7 | Not reached |
| A grant | 3.7 | 1.3 |

Each column is one run. The aim for `find` is under 3 s, so it was just missed, with four nodes on the same cores.

- The first run had a retention of 6 minutes, and 122 of its 123 checks passed. The other was the script's own mistake, a pattern without the CSV's quotes. The row was right, and the script is corrected.
- The second had 80 s. Its 116 checks passed, and then its four minutes on those cores ended, before the last seven.
- The script waits only until the last message has expired, and checks that the payment has too. In the two runs, 4% and 6% of the period's messages were then still kept.
- With a retention of 6 minutes, the last message went after about 9.5. The changes of keys fell into that time, and restarts put ageing off.

## What was found

No node, mirror or gateway showed a guest anything beyond its grants. These were wrong, and each was first seen on real processes. Each has a test in `GuestGuideTest`, which fails on the code of the trial.

| Seen | Cause | Now |
|---|---|---|
| Renewing a guest without `--guest` issued the outsider a full credential, with the pass for encrypted topics. | Only a guest under a full app's name was refused, not the reverse. | Both are, by the office's own record. |
| `tally grant ... --valid-for 5s` succeeded, and the right never ended. | There the option means how long a proposal is open. In `credential issue` it means the guest's life. | It is refused, unless the grant is saved with `--out`. |
| One guest without a grant logged in, and the gateway's `/ready` stayed at 503 for all its users. | It has no topic for a claim until its first grant, and a failed first claim is not tried again. | A guest whose claim was never held does not count, while a quorum answers it. |
| After its last right in a topic was taken back, a guest's Kafka producer ran into its delivery timeout, its consumer got no error, and the gateway still described the topic with the old rights. | The gateway renews its copies from the catalog, and a guest's no longer has that topic. | A topic that a confirmed excerpt lacks is closed. Both clients get `TopicAuthorizationException` within 0.3 s. |
| With two groups, a guest's `tally status` called both healthy groups `BEHIND`, and exited 1. | It asked for the governance log's head, which is closed to guests. The tests had one group. | It asks for the excerpt's height. |
| A full app's Kafka client was listed every guest's two topics of registers, so a pattern would have consumed them. | Only its own were left out. | All are. |
| `find`, `export` and `audit` told a guest that a topic's readers are "(nobody)", and `receipt` told it to propose access. | They printed the guest's copy of the list. | They name `tally grant`. |
| A grant to a misspelt name succeeded in silence, and took two topics. | | It warns, as `revoke` does. |

In the guides, deploy.md still said that the number of members can never change, which has been mended. guests.md did not say that a renewal needs `--guest` again, or that guests share their member's publisher IDs and cannot enlarge that budget.
The threat model did not say that a placement's proof lets a guest test a guess at a neighbouring topic's name. That follows from the format, and was not tried.

## What held

- About 25 commands and 15 kinds of Kafka request as a guest: against another topic, its receipts, the governance log, another guest's registers, and a full user's group at the same gateway.
- Expiry ended the reading of an idle partition in group 1 within the second, and a Kafka consumer's too. A guest that was renewed inside a running gateway went on from its group's offset.
- A mirror served a guest's backlog. After the take-back, and for a guest without a grant, the library stopped before it asked the mirror, so the mirror's own refusal was not met.
- Own keys with `--public-key`, and a grant that was signed without a network. Submitting that again after a take-back gave nothing back.
- A frozen member, a member that leaves, `propose owner`, the heir's `--forbid`, and a new authority key with `--void-credentials`. Each running subscriber that had lost its right stopped with the true reason.

One alarm was the probe's own. A renewed consumer got nothing for 40 s, in a group in which the probe had left an earlier consumer open and unpolled. With that one closed, on the mended gateway, a renewal took 0.9 s.
One first send through a gateway that had just started ran into the probe's limit of 6 s, on a crowded machine. Its cause was not looked for.

## The simulator's audit

Telling each group's audit of the grants was right, and weakened nothing. But the audit was too lenient from the start: a guest could be shown whatever had ever been *proposed* for it, and no seed took a right to read back.
So no seed could have found a node that serves on after a take-back, a revocation or `--forbid`.

Now a delivery needs the right at or after the governance height that its last batch names, worked out from the enacted decisions. Only after a recovery has lost decisions does a proposal still count.
The audit also checks acknowledgements and answers about sequence numbers, the prying guest asks for those, and guests gain and lose both rights. With that, 60 seeds of `--guests` passed, 20 of them with two groups, and so did the mixed seeds 7700000 to 7700149.
A new planted bug, `guest-keeps-its-subscription`, is caught by the audit in a story. Nobody else has read the new audit.
It still does not check reading against the expiry, which only a story does.

## Left open

- After a change of the roster, a guest's `tally status` says that a group "bears no further fault until `tally roster status` succeeds", where a full app's says that it bears one. A guest is shown no counters, so it should say nothing there. It has since been mended in that way.
- A guest whose credential is void, and whose roster is too old to show that, waits 30 s and is then told that too few members answer. The lines above that give the reason.
- A gateway still lists and describes an expired guest's former topics to it, from its last copy. It serves no record or offset. That has [since been mended](../bugs/topics-of-an-expired-guest.md).
- A guest can make a shared gateway unready once its claim has been held, if anything of its own then keeps the claim from being written. That was not tried.
- Not tried: a recovery, a cluster of gateways, hundreds of guests, and nodes of two releases.

## A second trial, on four cores

Another model that had built none of it repeated the trial with the release of c46e41410, which has the two fixes of what a node signs for a period. (That hash is from before the fixes were rebased.)
It read the guides, the reference, the launcher and this journal, and none of the Java or JavaScript. It checked the script against the guides, and no command had to change. Then it added to the script:

- timed searches with and without `tally cache`, and the JavaScript package, installed from the release without a registry;
- a wait until the *whole* period has expired, with a retention of 4 minutes, so that the trial fits into 13;
- five more things that the guest must not do, and its revocation;
- a message in `north-port.berths`. That topic was empty before, so a guest's `subscribe --max 1` would have exited 1 there even if it had been allowed.

The four nodes and every command shared four cores of a 2.8 GHz Xeon. The machine's other 28 cores were crowded, at a load of 124 to 148 during the searches. There was one run, of 763 s, and 157 of its 158 checks passed.

| What was asked | What was seen |
|---|---|
| Admit a guest who can reach nothing else | It published and read where it had the grant. 19 other commands were refused before the changes of keys, and again after them, each within 2 s. Every reason was read, and none was a timeout. A hidden topic got the same words as one that does not exist. |
| Find one payment among a million | All 12 searches found it. **None took under 3 s.** |
| Hand over a period | One command exported the million in 10.5 s. Anchoring took 5.7 s. |
| Verify both after three changes of keys and the end of their retention | All eight partitions were empty 394 s after the last payment, and the roster was of epoch 3. The receipt and the period were `NOT CONCLUSIVE` until `tally anchor` renewed them, in 5.5 s. With every node stopped, they were `VALID` and `WHOLE`, with 1,000,000 rows of CSV in 14.6 s. |
| The same with the JavaScript package | It called the receipt, the eight exports and the period valid and conclusive, and an app of four lines got the payment's text. The period took it 48 s, where `tally verify` took 4.3. |

A receipt that had never been anchored was refused by `anchor`, and both verifiers exited 3 for it. With one export removed, both exited 1 and named its offsets.

| `find --key`, a million of 1 KB | Seconds, five pairs in turn | Median | The command's own CPU seconds | The four cores were busy |
|---|---|---|---|---|
| Without `tally cache` | 10.5, 11.4, 9.5, 9.7, 10.4 | 10.4 | 22.3 to 24.1 | 78% to 81% |
| With it | 7.7, 8.0, 7.0, 7.5, 12.0 | 7.7 | 16.4 to 18.2 | 82% to 84%, and 93% in the last |

Just before the searches, the cores were 11% busy. The nodes had the cache in both rows. The last search used no more CPU than the others, so something else ran on those cores, which was not traced.
At 16 CPU seconds or more, the command could not have met 3 s on four such cores even if it had been alone on them. The target has been met only [on 16 quiet cores with the cache](../handing-over-a-period.md#again-on-quiet-cores), and this trial does not confirm that.

### What failed, or was rough

- The one failed check was the script's mistake. `tally subscribe --since 15m --only-member customs` exited 1 after 1.2 s, with "No quorum of members said what time it is, so nothing was done. In place of an age, give a time such as 2027-01-31T09:00:00Z."
  The pattern had a capital G. It is corrected, and the script was not run again. The message does not say that `--only-member` is why no quorum answered.
- disputes.md does not mention `tally cache`, which saved a quarter of a search. Making the cache took 48 s, where the command says about half a minute.
- Nodes on one machine warn that the port for metrics is taken, and run on.
- Not tried: a guest through a gateway or a mirror, a guest's expiry, changes of authority keys, `export --follow`, `ReceiptStream`, and the verifier's page. No member lied, so the two fixes were only seen not to break an honest export.
