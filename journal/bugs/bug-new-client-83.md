# NEW-CLIENT-83: after a recovery that lost a rival process's messages, a publisher got a needless `OUTCOME_UNKNOWN`

**Found by** a model that tested the fix of [NEW-CLIENT-42](bug-new-client-42.md) on real processes. It is older than that fix.

**How it showed.** A second process of one ID published, and a recovery lost its messages. The first process went on, and one of its later sends failed. Nothing was lost or doubled.

**Cause.** The publisher still counted the rival's last slice as proven. When its own numbers reached that slice's end, the next slice named the rival's session as its predecessor, and no log could take it.

**Fix.** A slice that follows the process's own acknowledged slice names that one's session.

**Tests.** `LostRivalTest`.

**Cost.** None.
