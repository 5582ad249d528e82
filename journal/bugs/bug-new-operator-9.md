# NEW-OPERATOR-9: without a quorum, `tally export` denied an acknowledged message, and exited 0 for a file that lacked it

**How it showed.** A tester of the operator's commands found it, on real processes. Only a member that had missed the last message was up. An export of the whole log exited 0 without that message,
and one of its offset said that the log had not reached it. Both had warned that the log may go on, and then ignored their own warning.

**Cause.** The report gave the want of a quorum as one more line of text, which the command only printed.

**Fix.** The report also says whether a quorum confirmed the log's end and its last recovery. If none did, the command keeps whatever it could write (P5), says that, and exits 1.

**Test.** `CommandsWithMembersDownTest#anExportWithoutAQuorumDeniesNoAcknowledgedMessage`, on real processes. It failed before the fix.

**Cost.** An export without a quorum, or with `--only-member`, exits 1 even if it has all the offsets that were asked for, since a recovery may have given those up.
