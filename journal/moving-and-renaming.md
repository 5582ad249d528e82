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

**What is left.** The heuristics in `consensus.health` and `client.engine` still say "patience" where the documents say "lateness threshold",
and the command `tally roster seal` keeps a second meaning of that word.
