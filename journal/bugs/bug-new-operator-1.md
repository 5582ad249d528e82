# NEW-OPERATOR-1: a node that had reported for a recovery could still start from another data folder

**How it showed.** The mark of [FORK-3](bug-fork-3.md) was `DATA.reported`, beside the data folder. A test pointed `"data"` at a new disk, and the node was
not refused. Installed as the guide said, the node's user could not write the mark at all, since `/var/lib/tallystick` is root's. The command then only
warned. Such a node could vote in the old views while its authority signed, and what was acknowledged meanwhile could be lost.

**Cause.** The mark was named after the data folder, and the service's state directory was the data folder itself.

**Fix.** The mark is named after the seat, and is written both beside the data folder and beside the configuration. Either one stops the node. If neither can be
written, no report is written. The service's data is now `/var/lib/tallystick/NAME/data`.

**Siblings.** A mark that could not be deleted would have stopped `enact`, which now says so and goes on. The guide's way out of a report made by mistake did not mention the
mark. A data folder that `tally recover` made was open to other users, unlike one that the node makes.

**Test.** `ReportMarkTest`, whose four tests failed before the fix. `StartupTest` and `RecoverCommandTest#aLossIsRecordedAndNeitherNodesNorSubscribersCrossIt`
were rerun on real processes. systemd itself was not run.

**Cost.** An existing service must move its data one folder down.

**Second reading.** Either mark was enough for a report, so a new disk at another path was still not refused if the configuration's folder could not be written: see [NEW-OPERATOR-4](bug-new-operator-4.md).
