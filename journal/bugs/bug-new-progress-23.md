# NEW-PROGRESS-23: a new leader sat out a liar's turn to supply its batches, and was accused

**Found by.** Seed 20 of `RosterChangeTest`, after an unrelated change had shifted it.

**How it showed.** A liar hid two batches from an honest member, which then became that partition's leader. It could not start its view for 0.7 s, and was accused.

**Cause.** A partition is fetched from one peer at a time. The liar had got that turn with a false height, and did not answer.

**Fix.** A leader whose view waits for its base also asks any peer that has not had its turn.

**Cost.** Such a leader may fetch the same batches from several peers.

**Test.** That seed, which fails without the fix. It has no story yet, so it will come to mean something else.
