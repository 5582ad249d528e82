# OPS-302: after a recovery with a loss, `tally lag` says 0 for a group that has stopped

- **What happens.** A group had saved offset 10, and a recovery of the topic's group from backups kept 5 messages. After two new messages, `tally lag` says 0 and exits 0, although the group has read neither and stops with `DIVERGED`. After twelve new ones it says 7.
- **It takes** a recovery of a following group with a loss, while the registers are in another group.
- **Promise.** C32.
- **Cause.** `GroupLag.java:14` turns a position beyond the end into 0, and `LagSurvey` goes by offsets alone.
- **Likely fix.** Show a position that is beyond the end, or that a recovery gave up, as diverged, and exit 1. Check the gateway's metric too.
- **Elsewhere.** With the topic's group down, `lag` prints `?`, suggests a missing right, and exits 0 (`LagCommand.java:52`). That was seen once.
- **Runs.** The exploring run and the script both showed it on e5fc271fd. The control, a recovery without a loss, said 2.

**State.** It is open, and has no marked test yet. A model that tested this part and had not written it found it.
