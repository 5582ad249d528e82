# PROOF-303, PROOF-304, REV-307, PAGE-301 to PAGE-304: a hand-over was judged file by file, and by names

**Found by** a model that had not written the code, on real processes.

**How it showed.** A second, shorter proof under the name `whole.period` kept a payment out of the table of a `WHOLE` period. A part that lay there twice, a receipt or a foreign export added rows.
The JavaScript command and the page passed a copy with a hole, and parts without their proof. The page passed damaged keys, and the command rejected sound ones.

**Cause.** There were three judges. `tally verify` gave its verdict by offsets, but wrote its table file by file, and knew proofs by their names. The other two had only half of its rules, which no document stated.

**Fix.** `Handover.judge` and `judge` in `handover.ts` are pure functions of what was found in each file. They give the verdict and the rows, and formats.md states their rules. `PeriodCoverage` and `missingFrom` are gone.
Periods are checked first, whatever their names, so an export need remember only the batches at their edges. Remembering every batch would have taken 40 bytes for each.
Two periods of different branches cannot make one table, so their overlap is refused. That was not enough: a model that read the change spliced a copy from periods that only touched (PROOF-2501). A period's start must now be the last batch of the one before. A start at a trim point shows no such hash.

Names are left in two places, and in both they can only make a verdict worse. An export's bytes cannot show that a proof is missing, so one that is named as a part asks for it. And version 1 kept only in its folder's name that it is of a copy.
The first idea was to call any gap between two periods of a topic a hole. That would have failed a folder with the first and the third quarter.

**Tests.** `HandoverTest` adds, drops, doubles, renames and swaps files under 600 seeds, and holds the rows against the batches that the files were made from. `SecondVerifierTest.bothAgreeOnEveryHandover` puts 160 such cases to the other verifier. The console's tour drops them on the page, and `DisputeGuideTest` tries the table on real files.

**Cost.** `--messages` reads and checks each export twice, since the rows are known only after the verdict. So it takes no pipe.
