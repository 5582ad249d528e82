# STORE-210: other users could read a cold folder

**Found by** a model that tested the disks and cold history and had not written them. It is also REV-10.

**How it showed.** Under umask 022 the user nobody read a private topic.

**Cause.** The folders had the default mode.

**Fix.** Each put closes its folder to others. The object `decisions` lies in the node's top folder, so its first put also closes what earlier releases wrote.

**Cost and limits.** A volume that refuses a change of mode keeps that of its mount.

**Test.** `ColdFolderTest.noOtherUserCanReachAnObject`.
