# STORE-1301: rot in an app's name made a recovery lose all of its later messages

**Found by** a model that tested the fix of [OPS-1003](bug-ops-1003.md) and had not written it.

**How it showed.** The bit rotted in the name of an app, in a batch that all backups held. All of that app's later messages were shown as a `LOSS`, and none could be rescued.

**Cause.** A journal spells an app out only until it has its number, and the search of the damaged journal learned apps only from its own disk.

**Fix.** Every supply lists the apps that its node has numbered, and the search tries those too, if their credentials are valid.

**Cost and limits.** About 200 bytes for each app in each supply. If no other member knows the app, its messages are still a `LOSS`, since each batch's hash covers its name and keys.

**Test.** `RecoveryFromARottenDiskTest#anotherMemberTellsWhoseTheMessagesAreIfTheAppsNameHasRotted`.
