# Trying to break the fixes of false errors and of emptied folders

A model that had not written the code read commits 30ffc3ba1, b5d1f4886 and 29f6ad9fb, and ran them on four real members.

## What it found

| Find | How it showed | Fix |
|---|---|---|
| The gateway took `UNCONFIRMED` for a divergence, and stopped the consumer for good with `CORRUPT_MESSAGE`. | Read, then `FetchBuffersTest`. | [The consumer waits](../bugs/bug-new-core-61.md). |
| A bare checkpoint still gave `DIVERGED` once the log was trimmed, though every message was kept. So did a jump that was only in doubt, and a refusal of the look-up. | `LostCheckpointTest`. The last two were only read. | [`UNVERIFIABLE`](../bugs/bug-new-client-91.md), or the refusal itself. |
| A subscriber that had itself read a lost message stayed `UNCONFIRMED` while no member served the look-up. | `LostCheckpointTest`. | It needs no look-up. |
| At level 3, `sign` passed reports from empty folders with cold history, and `report` took an empty folder beside an earlier supply. | `FoldersMovedAsideAtLevelThreeTest`. | [Both are refused](../bugs/bug-ops-2001.md). |
| `tally status` took a fencing for proof that the group certifies. | Only read. It takes wrong clocks, and has no test. | [It sends again](../bugs/bug-client-611.md). |
| After a change of the authority key, a rescue left messages sealed and did not name the remedy. | The run below. | It names `--earlier-authority`. |

The four tests, and the new `LagSurveyTest` with its bound lifted, were seen to fail without the fixes. The proof about CLIENT-611 holds, so that stop stays.

## Runs on real processes

All had these fixes, but for the last row above.

| Run | Result |
|---|---|
| A recovery from backups loses a message that six readers have read. One member runs for 25 s, and then all. Twice. | The library's subscriber and a shared group got `UNCONFIRMED`, and then `DIVERGED`. `tally subscribe` exited 1, with and without `--share`. Kafka's Java consumer got no error, and both new records. |
| The same recovery loses the checkpoints of two bare positions. | One read on. The other, whose log was trimmed first, got `UNVERIFIABLE`. |
| A replaced publisher sends four numbered messages, of which its successor has logged three. | It got three receipts, and then `OUTCOME_UNKNOWN`. |
| Four runs of `tally status` at once, with a member down. | Each had its test message acknowledged. |
| Group 1 of two founding groups reports from empty folders, with cold history. | `sign` refused until all had supplied, and then showed no loss. In a first run the reports claimed nothing, so that one did not test cold history. A group added later was not tried. |
| The sample `cold` of level 3, with two members on each release, all from empty folders. | The new `sign` refused, and the old one did not. After the supplies all four signed one plan without a loss, and enacted it. No node was started. |
| Two encrypted messages are lost, with the revocation between them. The reader then changes its authority key. | `rescue --authority` and `recover open` opened both, and after the change did so with `--earlier-authority`. Two earlier runs were void, because the script read only from a member that has no key. |

**One stall was left as it is.** That recovery also lost decisions, among them the creation of the registers. The running `tally subscribe --group` then warned that it could not renew its lease, and paused for the 110 s that it was watched, without `DIVERGED`. It delivered nothing more.
The shared group read the new log only once another decision had been logged. The cause was not traced. The guide says to restart clients that had lost decisions.

The promise check's lint passed, and so did 40 mixed seeds from 7710000.

## The changed tests

They are as strict as before, within what the new errors mean. Those without a quorum demand `UNCONFIRMED` in the same time, and two of them the later `DIVERGED` too. The simulator accepts the two new errors only for a position that was really lost.
The tests of recoveries gained supplies and lost no assertion. CLIENT-601's marked test now accepts a stop, so that fix changes what is said and not what happens.

Five tests of `TrimmedPositionAfterALossTest` now demand `UNVERIFIABLE` in place of `DIVERGED`, with the same times, position and silence. A new one keeps `DIVERGED` for a position within a batch. Nobody else has checked that change yet.
