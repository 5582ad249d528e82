# Moving and renaming

**Problem.** Twenty-three folders at the top mixed the product with its test rigs. Many classes had names such as `Door`, `Habit` and
`Custody`, which mean nothing to a reader of the PBFT paper or of Kafka's documents. "Seal" had five meanings, and several names
belonged to two unrelated classes.

**Options.**

| Option | Verdict |
|---|---|
| Rename by searching the text | Names such as `Lane`, `Pace` and `Context` each stood for two classes, and are ordinary words in comments too. |
| Rename while restructuring | A reviewer could not have told a new name from a new rule. |
| Rename from the compiler's symbols, then move the modules, each in a commit that does nothing else | Chosen: `e1b252f0` and `058065d5`. |

Some 400 top-level classes got new names. To find what an older page's class is called now, use `git log --follow` on the new file,
or `git show -M --stat e1b252f0`.

**How we know that nothing changed.** `./tally simulate --fingerprints` prints a hash of everything that a seed sends, and when. It was the same
before and after each of the two commits for seeds 1 to 200, and for 1 to 24 with `--groups 2 --politics --rosters`.

**What failed.**

- The fingerprints depended on names. The liar that sets fields to extreme values kept them sorted by class name, so any renaming would have
  drawn other lies. It now keeps them in the order in which it meets them. That changed the seeds once, before the renaming.
- Fingerprints say nothing about scripts. The move broke a path in the console's browser tests and another in `tools/storm`, and each was
  found only when somebody ran it.
- We expected the walls around the safety core and the client's checks to make the code smaller. They made it larger, as the table shows. Parts that
  used to reach each other through one shared context now name what they need, and a search of the bytecode found almost no dead code. Only removing
  mechanisms will shrink it.

| Lines of shipped Java | Before (`33091275`) | After |
|---|---|---|
| Consensus | 12,673 | 14,200 |
| The client library | 12,077 | 12,900 |
| The node | 7,690 | 8,000 |
| All | 69,218 | 72,100 |

**What it cost at the peak.** `./tally bench workloads/peak.yaml --scale 0.08 --share-verification` ran on an otherwise idle machine of 32 cores, with the code from before
(`33091275`) and after the restructuring (`49093189`) in turn. No run had a violation, a failed message or a change of leader.

| | Old | New | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|---|---|
| Delivery p50, ms | 21.9 | 22.1 | 21.1 | 24.6 | 21.4 | 21.4 | 20.7 | 22.1 |
| Delivery p99, ms | 36 | 39 | 69 | 142 | 55 | 34 | 35 | 39 |
| Brokers' CPU, s | 967 | 990 | 911 | 1,003 | 934 | 948 | 923 | 1,002 |
| Clients' CPU, s | 434 | 443 | 411 | 446 | 421 | 429 | 417 | 447 |
| Waiting for the host's cores, s | 40 | 18 | 5 | 17 | 7 | 4 | 7 | 26 |

The new code used more CPU in all four pairs: 7% more in the brokers and 6% in the clients, by the medians. It mostly met a busier host, and its one quiet run used 1.5 to 4% more than the old
code's quiet ones. The median p99 was 39 ms against 46, but the worst run is the new code's, and is unexplained. We have not isolated a cause. The candidates are the loss of the heap warmer,
Micrometer's meters, the JDK's collections in the client, and the core's checks. [A later profile](what-the-restructuring-cost.md) went through them.

**What is left.** The heuristics in `consensus.health` and `client.engine` still say "patience" where the documents say "lateness threshold",
and the command `tally roster seal` kept a second meaning of that word. (It has since become `tally roster combine`, and likewise `tally group combine`.)
