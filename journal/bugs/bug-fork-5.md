# FORK-5: a clock that was once ahead hid an old disk from six truthful peers

**How it showed.** A node signed one envelope, which nobody received, while its clock was a day ahead. It ran from an empty folder for a while, and then from its first folder again. Its peers showed it
what it had signed in between, and it took no notice. With two liars, two batches were certified at one height.

**Cause.** A higher counter was taken for a later disk, but counters follow the clock. Counting envelopes in place of the clock would not do either, since the first disk may have signed more that never arrived.

**Fix.** A disk numbers the starts in which it signs, and keeps the nonces of the last 64 (`JournalRecord.Starts`). Every envelope states its start's number and nonce, and a start that the disk lacks is amnesia, whatever its counter.
Nonces alone were rejected: a liar could then silence a rebuilt node at each restart, with any envelope of its lost disk. With numbers, finding amnesia settles all the starts before.

**Sibling.** A report's counter comes from the clock too, so a disk that a recovery excused could miss what its node had meanwhile signed from another. Each recovery now has its own range of start numbers,
so the excuse covers what was signed before the recovery and nothing else.

**What remains** is the rollback that nobody can see. A peer keeps one envelope of each member, that with the highest counter, so a peer that did receive the early one shows only that.
This matters only if none of that peer's surveys reached the second disk, which would otherwise have signed higher still.

**Tests.** `ReturningDiskTest`: the fork, the sibling, and a liar that shows old envelopes. The planted bug `old-disk-told-by-counter-alone` is the old rule.

**Cost.** `Progress` has 8 bytes more, in every envelope. The journal has a new record, written once for each start, and the state file holds it: 530 bytes at most.

**Second reading.** By reading only: a third disk, a change of keys, a recovery that is learned in mid-run, start numbers forged with a retired key, and a liar that holds back envelopes of a lost disk. None gave a missed amnesia
beyond what is said above. Such a liar can cause one more rejoining for each start that it alone has seen, and no more.
