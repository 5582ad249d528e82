# KB-1: snapshots without their marks gave acknowledged offsets to other messages

**Found by** a model that listed the known bugs from the documents and the code.

**How it showed.** Seven members went back to snapshots of their volumes on new machines. Publishing resumed, and 100 acknowledged offsets were used again.

**Cause.** Without a mark, the node guessed from the date of birth of a file whether its folder was a copy. A snapshot keeps that date.

**Fix.** The guess is gone. A folder that has counted and has no mark has forgotten votes. A node that cannot write its mark does not start, and `node --check` says so. `recover report` writes the mark too, and both files' folders are synced, so that no power cut loses it. The image declares a volume for it.

**Cost and limits.** A container that keeps only its data folder now rejoins at every start, and if all do so at once they need a recovery. Two cases remain, in which nothing on the machine differs from a legitimate start: an empty folder without a mark is a founding, and a folder of level 1 without one is an upgrade. Only peers can tell those. To close them, a first start would need a step by the operator.

**Test.** `RollbackMarkTest.soHasAnyFolderWhoseMarkIsMissingOrDamaged` and the two that follow it. They replace the test that a container may lose its mark, which asserted the bug.
