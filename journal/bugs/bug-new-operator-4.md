# NEW-OPERATOR-4: a node that had reported could start from a new disk if its configuration's folder could not be written

**How it showed.** It was what [NEW-OPERATOR-1](bug-new-operator-1.md) had left. Under the shipped service and container the configuration's folder is not the node's to write, so the only mark lay beside the data
folder. With `"data"` pointed at a new disk the node started, and could vote in the old views while its authority signed.

**Cause.** Either mark was enough for a report, though only the one beside the configuration is found whatever the data folder is.

**Fix.** No report is written without the mark beside the configuration. If the command cannot write it, it prints the line that the folder's owner must run, and the next try finds the mark.
We did not make that folder writable for the node, since it holds the roster and the service's environment.

**Test.** `ReportMarkTest#withoutThatMarkNoReportIsWrittenUntilTheFoldersOwnerHasMadeIt`. Without the fix the report is written. It and `#theMarkBesideTheConfigurationIsEnough` replace
`#oneMarkIsEnoughAndWithoutAnyNoReportIsWritten`, which demanded the report in just this case.

**Cost.** Under the shipped service a report takes one command as root, and the mark must be deleted by hand after the recovery. A new machine, with nothing of the old but its keys, still cannot know of the report:
see [FORK-3](bug-fork-3.md).

**Second reading.** By reading only: the node is halted before the mark is set, and the report is written after. A mark that is missing, lower or unreadable stops the report, and one that is left after the recovery does not stop the folder that enacted it.
The two new tests ask for all that the old one did, but for the report that was the bug. No fault was found.
