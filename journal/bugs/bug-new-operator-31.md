# NEW-OPERATOR-31: `tally proposal verify` called a true history false once node keys had been changed

**How it showed.** A tester of the operator's commands found it, on real processes. A history was saved, and three node keys of four were then changed. With the latest roster the command said that the file "is NOT the governance log". An export of the same age was only `NOT CONCLUSIVE`.

**Cause.** The audit of the governance log had no second try that trusts retired keys, as that of an export has.

**Fix.** It now has one, and the command ends with `NOT CONCLUSIVE` if it was needed. All other commands that take `--history` still refuse such a file, since they sign on its word or show it as the truth. They now give that reason.

**Test.** `GovernanceLogFileTest`. Without the second try, two of its three cases fail.

**Cost.** None.
