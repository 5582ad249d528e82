# STORE-209: a former seal alone was accepted

**Found by** a model that tested the disks and cold history and had not written them.

**How it showed.** Started with its old seal alone, a node wrote over 10 of 13 good objects.

**Cause.** The old seal's stamp stayed in the store.

**Fix.** Storing the new stamp deletes the former one. To refuse any unknown stamp would have locked out every member that has already changed its seal.

**Cost and limits.** A store whose `formerSeal` was removed before this release keeps both stamps.

**Test.** `ColdFolderTest.aFormerSealAloneIsRefusedOnceTheNextHasSealed`.
