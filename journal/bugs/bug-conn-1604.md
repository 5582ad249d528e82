# CONN-1604: a rival made a Connect sink drop the dead letters of a plain topic

**Found by** a model that tested the gateway on real processes and had not written it.

**How it showed.** Another member listed ours as a reader of an encrypted topic. A running sink of a plain topic, without context headers, then had all its dead letters refused, and committed past them.

**Cause.** A dead letter that named no origin counted as secret if the app might read any encrypted topic. Any member can make that true.

**Fix.** The [headers that the gateway has served](bug-conn-1603.md) show that the letter is of a plain topic. To note which tasks have fetched secrets was weighed, and fails where a sink sets its own client ID.

**What stays.** Such an app's new topics are still encrypted unless it says otherwise. Frameworks create them before they have read anything, and a topic cannot be encrypted later, so to go by what has been read would leak.

**Test.** `PlainCopiesTest#aCopyOfAPlainRecordIsTakenWhateverItsHeadersAndTheAppsRights` fails without the fix.
