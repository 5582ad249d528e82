# CON-3: after a recovery, no node could catch up across a trim point

It is also known as REC-1 and CHK-1.

**How it showed.** Once a group had had a recovery, and a partition had been trimmed past its base, a node with an empty disk stayed `CATCHING_UP` for good.
So did one that had been switched off for longer than the retention. `tally recover` then called such a node's history damaged.

**Cause.** `Certification.adopt` judged the peer's range, jumped to its trim point, and judged the range again. Between the jump and the certificate the head lies above the
recovery's base while the lock is from before it, which is how a lost branch looks. So the range was refused, and the journal kept a jump with no batch after it.

**Fix.** The range is judged once, before the jump, and is then certified without a further question. That also closes the other ways in which the second look could have refused it.

**Test.** `RebuildAfterARecoveryTest`. `TrimmedAfterRecoveryTest`, a second reproducer, passed once on the fix and is left out.
The case was rerun on seven real nodes under load: after each of two recoveries in a row, with two members enacting late, all seven were current again, and no promise was broken.

**Cost.** None.

**Second reading.** By reading only, including a jump while the lock is one that was given up. Nothing was found.
