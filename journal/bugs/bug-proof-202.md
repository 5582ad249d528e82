# PROOF-202: `tally verify FOLDER` exited 0 over an altered receipt

**Found by** a model that tested receipts and audits on real processes and had not written them.

**How it showed.** The receipts of a topic whose name begins with a dot are hidden files, and were not checked.

**Cause.** Hidden files were left out in silence.

**Fix.** A hidden file is checked if it begins like a proof or is named like a receipt. The others are counted. Files in hidden folders are treated alike, so a `.git` no longer fails the check.

**Tests.** `RivalsFilesTest#hiddenProofsInAFolderAreCheckedAndOtherHiddenFilesAreCounted`.

**Cost.** None.
