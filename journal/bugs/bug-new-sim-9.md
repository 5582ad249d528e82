# NEW-SIM-9: a member that held a lost topic was told to supply it, and could never sign

**How it showed.** In one seed of `./tally simulate --losses --groups 2 --registers --amnesia`. An empty node took a topic's batches when it enacted a recovery. Before it had caught up on the governance log, the others lost their disks again, and with them the topic's creation.
The next plan said that this member "proves batches that it has not supplied". It had supplied them, and a member cannot leave itself out. So it could not sign, and beside two liars nobody could recover.

**Cause.** The plan keeps nothing of a lost topic, whatever is supplied, but it listed the holders only as having failed to supply.

**Fix.** They are also listed as strayed. `sign` prints the loss and then tells them to keep the folder and report from an empty one, which works.

**Test.** `RecoveryTest#oneThatStillHoldsThemWhenTheTopicIsLostIsToldToReportFromAnEmptyFolder`, which fails without the fix.

**Cost.** The plan that is then signed lists that loss only if a receipt shows it. The message still speaks of an earlier recovery, and the guide names this case beside it.

**Second reading.** A topic also counts as lost while its creation has yet to be supplied, and its holders were then sent to an empty folder: see [NEW-DISKS-21](bug-new-disks-21.md).
