# CORE-1403: a folder that was rebuilt before the vote got the new level's stamp

**Found by** a model that tested the core and had not written it.

**How it showed.** A member upgraded on an empty folder, rebuilt it, and went back before the vote. The old release refused the folder. The promise check's `rolling` failed in that way with seed 140102.

**Cause.** A new folder was stamped with the latest level's version.

**Fix.** `DataFolder` stamps it for level 2, and the first batch of a later level raises that, as in any other folder. A store on a simulated disk still begins at the latest level.

**Cost.** That first batch takes one further sync.

**Test.** `FolderFormatTest#theReleaseOfLevelFourCanOpenANewFolderUntilThatHasALaterBatch`.
