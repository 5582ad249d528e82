# NEW-DISKS-24: a history file that was set aside lost the segments after a missing one

**How it showed.** The second reading of the fix of [NEW-DISKS-22](bug-new-disks-22.md) found it, and it showed in the store's rig. A file's directory was damaged and its first kept segment was gone. The start set the file aside and deleted its other segments, so only peers had their batches.

**Cause.** The segments were found by counting up to the first that did not exist. The rest were then orphans.

**Fix.** They are taken from the folder's listing.

**Test.** `PassingReadFailureTest#alsoThoseAfterOneThatIsMissing`, which failed before the fix.

**Cost.** One listing of the folder for each file that is set aside.
