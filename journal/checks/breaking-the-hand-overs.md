# A test of the fixes of periods and hand-overs

A model that had written none of the code read these fixes, and tried to get a false verdict from real processes. It found four bugs. Three were fixed in the same hour, and **PROOF-2505 is open**.

## What was read and run

It read the prover, both judges, the follower, `export`, `find`, `anchor`, `audit`, the CSV, the page's summary, the nodes' words and the issuing of credentials. It also read e9fdd6e5e, which answered its first finds.
Three scripts ran on exchanges of four members, first at 796bda825 and then at 79be0986d. `anchor`, `audit`, the page, several groups of nodes and wrong clocks were only read, or not tried. No spreadsheet opened the CSV.

## Finds

| ID | What happens | State |
|---|---|---|
| PROOF-2501 | A copy that is spliced across a recovery is `WHOLE`. | It showed twice. It is right at 79be0986d. |
| PROOF-2505 | The same splice is still `WHOLE` once its holder edits one proof. | **It is open.** It showed once, at 79be0986d. |
| PROOF-2502 | A follower passes expired messages in silence. | It showed once. It is right at 79be0986d. |
| PROOF-2503 | The verifiers disagree on files of keys with odd names. | It showed twice. It is right at 79be0986d. |

**PROOF-2501.** A recovery lost five payments, and five others took their offsets. The first period of a copy from before was handed over with the second period of a copy from afterwards. Both verifiers exited 0, and `tally verify` gave no `NOTE`. The table had the five lost payments and lacked the five true ones. The judges compared hashes only where periods overlapped, and these only touched. The true copy gave the right table in the same runs.

**PROOF-2505.** The fix compares the earlier period's last batch with the later period's `before`. But the nodes' words cover only the offset of that start, and not its hash. So the holder can put the lost branch's certified header in its place, which takes no key and no node. Both verifiers then exit 0 again, with the same wrong table. In the same run, both refused the unedited files.
It takes a recovery with a loss, a copy from each side of it, and a dishonest holder. The two periods' printed times leave a gap, but so may those of a true copy. By reading, a start that is a trim point needs no edit, since it gives the judges no hash.
The likely fix is to put each start's hash into the `Terms`. That is untried, and would not by itself cover a trim point. The edit ran as a step of PROOF-2501's script. Its own script has the same steps, but there was no time to run it.

**PROOF-2502.** A follower with a `--since` in the future was paused. Five messages came, a quorum shortened the retention, and they expired. The follower went on without a word, since it had read the retentions only at its start. A follower that was started afterwards with the same options refused aloud. The proof named the later beginning, so the file itself was true.

**PROOF-2503.** `tally verify` exited 0 and the JavaScript verifier exited 1 in two cases. One was a hidden file of keys without its export. The other was an export that had been renamed together with its keys.

## What held

- A publisher wrote while nodes were killed and paused, the quorum was lost for 6 s, the follower was killed, and the topic grew. One node stayed down. The copy, a full export, two adjoining periods, and all of those together each gave exactly the messages that a subscriber read. So did `find`. Both verifiers passed each hand-over. The two runs had 2,747 and 1,985 messages.
- Both verifiers refused swapped keys, a part that another partition's had replaced, and a folder without its proof. A folder that held a period twice gave each row once.
- A guest's `find --since` and `export` gave all of its messages.
- A credential named `authority` had the same fields as any other, with a pass and no secret.
- The CSV wrote `=1+1;=2+0-0` behind an apostrophe, with its semicolon escaped and its exact bytes in Base64.

## The tests that these commits changed

No test and no vector was deleted, and none was eased. These verdicts come from reading, and from comparing the vectors' indexes field by field.

| Test | Change | Verdict |
|---|---|---|
| `vectors.json` and the periods' files | The periods are now of version 2. All 280 earlier entries keep every field of their verdicts. 24 gain three fields, and ten entries are new. | It is as strict. Only three of these vectors are now of version 1, so its refusals rest on level 4's samples. |
| `PeriodVectors` | It adds the terms to each case, and keeps each expected reason. | It is stricter. |
| `handovers.json` and `HandoverVectors`, in e9fdd6e5e | The ten named cases are unchanged, and one is new. The drawn cases changed because their pool grew. The valid cases went from 74 of 160 to 62 of 161. | It is as strict. The seeds are the same. |
| `DisputeGuideTest`, the CSV | It expects an apostrophe before all text. | It is as strict, since it still matches exact cells. |
| `DisputeGuideTest`, the second verifier | It passes folders, with their keys, and demands a final period. | It is stricter. |
| `DisputeGuideTest`, the forged period | The forgery has terms, and the assertions are the same. | It is as strict. |
| `DisputeGuideTest`, the rest | It also forbids a `NOTE`, and tries renamed, doubled and foreign files. | It is stricter. |
| `HeightBackedTest` | One run of 90 s became two of 45 s. | It is as strict. |
| `RevocationInEveryGroupTest` | It gains a topic, and a check of `find`. | It is stricter. |
| `QueryHandlerTest`, `VectorsTest`, `SecondVerifierTest`, `HandoverTest` and the console's tour | They only gain cases. | They are stricter. |
| `FakeNode`, `ProofFactory` and `ExpiringPeriodTest` | Only a signature, a visibility or the layout changed. | They are as strict. |
| `SimulatedMembers` | A courier asks for its secrets outright, which it used to get by its name. | It is as strict. |

## Leads, from reading alone

- A follower without `--since` writes nothing while its topic is empty. If it is stopped then, and messages come and expire, its next start reports no gap.
- `anchor` demands the same beginning when it proves a period again. An emptied partition's trim point moves on, so a true period may be told that the log "does not show the same messages". The same may befall a copy's period that has had a straggler.
- For the same reason, a past period cannot be exported once an emptied partition's trim point has passed its end. That refusal is aloud.
- A follower's period can take in messages from before the beginning that its proof names. If a recovery cut into only those, the period may lack the mark.
- `find --since` still reads the retentions before the trim points, so a retention that is shortened in that moment could hide an expiry.
- Since e9fdd6e5e the page leaves out a file of keys inside a hidden folder, while both commands check it.
