# NEW-DISKS-102: a damaged copy of the roster stopped a node's start

**Found by** a model that read the change which added those copies, and had not written it.

**How it showed.** A node did not start if any of the rosters that it keeps was damaged, although another was sound.

**Cause.** `RosterStore` read each copy as strictly as the configured roster.

**Fix.** A damaged copy is passed over, and written anew. The start is still refused if the only sound copy lies in a data folder that may have been restored, since the damaged one may be all that knew of retired keys. The message then says what to do.

**Test.** `RememberedRosterTest#aNodeMendsADamagedCopyFromAnyThatIsSurelyTheLatest`.
