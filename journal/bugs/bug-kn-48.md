# KN-48: four gaps in `rescue`, `supply` and `sign`

**Found by** models that had not written the code, in [reading the sources](../checks/reading-the-sources.md) and [testing several groups](../checks/testing-groups-in-a-node.md).

| How it showed | Cause | Fix |
|---|---|---|
| One old folder that could not be opened failed all of `rescue`. | Its error ended the command. | It writes what the others hold, names that folder, and exits 1. |
| After a folder was moved by hand, `supply` put the store's lost branch into the empty one, which could then not enact. | Whether the own folder took cold history went by the old folder's name. | A folder that its report has left empty stays so. A copy in the temporary folder takes cold history. |
| After `set-aside` and a report with `--without-cold`, nobody supplied what the store had gained since a backup. | The same rule then left the store out. | The same. |
| Empty copies of the governance log counted among the f + 1 that `sign` asks for. | The argument that one of them is honest assumes that its node remembers. | A copy says if it is from a restored or emptied folder. With fewer than f + 1 others, every reporter's is needed. |

| Option | Why not |
|---|---|
| Add cold history to a copy of the newest old folder | It needs less room, but that folder may be on another branch than the store. |
| Count no copy from a restored or emptied folder | After the loss of all disks, every recovery would need `--without-other-groups`. |

**Test.** `FoldersHandedInTest#anOldFolderThatCannotBeReadIsAProblemOfItsMemberAndHoldsUpNoRescue`, `#copiesFromEmptiedOrRestoredFoldersDoNotStandInForTheOthers` and `#aStoreIsSuppliedBesideAFolderThatWasSetAsideAndTheEmptyOneStaysSo`.

**Cost.** After a report from an empty folder with `--without-cold`, `supply` needs room for the store's history in the temporary folder.
