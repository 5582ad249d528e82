# KB-1: snapshots without their marks gave acknowledged offsets to other messages

**Found by** a model that listed the known bugs from the documents and the code.

**How it showed.** Seven members went back to snapshots of their volumes on new machines. Publishing resumed, and 100 acknowledged offsets were used again.

**Cause.** Without a mark, the node guessed from the date of birth of a file whether its folder was a copy. A snapshot keeps that date.

**Fix.** The guess is gone. A folder that has counted and has no mark has forgotten votes. A node that cannot write its mark does not start, and `node --check` says so. `recover report` writes the mark too, and both files' folders are synced, so that no power cut loses it. The image declares a volume for it.

**Cost and limits.** A container that keeps only its data folder now rejoins at every start, and if all do so at once they need a recovery.

**Test.** `RollbackMarkTest.soHasAnyFolderWhoseMarkIsMissingOrDamaged` and the two that follow it. They replace the test that a container may lose its mark, which asserted the bug.

## Empty folders, and those of level 1

That left two cases. An empty folder without a mark passed for a founding, and one of level 1 for an upgrade.

**Fix.** No folder without a mark votes. `FirstStart` gives a node its first mark against a permit, which `tally keys node` writes and the first start deletes. The permit states its own inode and date of birth,
because the guide has the keys backed up before the first start, and such a backup may hold it. A flag `--founding` was rejected: it would stay in service files, and would break every script that follows the guide.

Level 1 wrote no permits. Its folder is accepted if its stamp and its key have a ctime below the time of its last batch, and the stamp lies on the mark's volume. No copy keeps a ctime. Otherwise the node refuses to start,
before it changes anything, until the operator has said which folder it is. To ask always was rejected, since it would stop every upgrade in place.

**Limits.** A snapshot that holds the keys, the data and the mark's folder still passes, at every level. Nothing on such a machine remembers more. `tally dev` accepts a copied exchange of level 1, as it does a later one with its marks.

**Tests.** `HaltedGroupTest.aGroupThatHasLostEveryDiskAndMarkIsNotFoundedAgain`, `OldFoldersTest.butBackupsOfLevelOneOnNewMachinesGiveAwayNoOffset`, `RollbackMarkTest.soHasAnEmptyOneOnANewMachine` and the one after it.
