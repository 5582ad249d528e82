# OPS-1603: a node could not restart during its second rotation of keys

**Found by** a model that tested the operator's tools and had not written them, on real processes with four members.

**How it showed.** After one rotation by the guide, a member set `nextKeys` for the next. The node was restarted before that was enacted, and exited with advice about settings that were right.

**Cause.** The guide left `keys` naming the destroyed file. Once `nextKeys` was overwritten, the configuration named no key that was in use.

**Fix.** The guide's rotation now ends by setting `keys` to the new file. A node that finds `keys` gone and `nextKeys` not listed says to do so. It does not search for key files that its configuration does not name, so an operator who followed the old guide still has that one edit to make.

**Test.** `RollbackMarkTest#aSecondRotationThatHasDisplacedTheKeysInUseIsToldToNameThem`.
