# NEW-CLIENT-83: after a recovery that loses a rival process's messages, a publisher gets a needless `OUTCOME_UNKNOWN` (open)

**How it shows.** A tester of the fix of [NEW-CLIENT-42](bug-new-client-42.md) saw it on real processes, and it is older than that fix. A second process of one ID publishes, and a recovery loses its messages.
The first process was not restarted, and goes on. One of its later sends fails with `OUTCOME_UNKNOWN` (P8). The answer is not wrong, and nothing is lost or doubled.

**Cause.** It has not been traced. Most likely the publisher still counts the rival's lost numbers as proven.

**What was tried.** Nothing, as it was found too late for a change to the `Sequencer` to be tested. A restart of the publisher after the recovery should avoid it.

**Test.** `LostRivalTest`, which is marked as expected to fail.
