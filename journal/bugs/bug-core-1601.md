# CORE-1601: a client of only one member got old answers without a mark while that was cut off

**Found by** a model that tested the core on real processes and had not written it.

**How it showed.** With `--only-member` of a running node that was cut off, `topic describe` and `topic list` gave old answers and exited 0, and `receipt` denied an acknowledged offset. `LogSpan.possiblyStale` was false.

**Cause.** Such a client's quorum is one. `QuorumQuery` went only by the answer's own mark, which says whether the node lacks something that it has attested. That is enough in a true quorum, where another member has attested what this one has missed.

**Fix.** For such a client, the proof of a head from a member that is cut off counts as marked. So it now behaves as it did with a node that was restarted while cut off.

**Test.** `ReadAfterWriteTest#aClientOfOnlyOneMemberIsToldWhetherThatIsCutOff` fails without the fix.
