# REC-11: `tally group add` called a charter unsigned that every member had signed

**How it showed.** With a profile whose roster was from before a change of an authority key, it said "Not every member has signed the charter".

**Cause.** `AdminEngine.addGroup` checked the signatures against the app's own roster, before it had connected.

**Fix.** It checks them against the roster of the governance log, once it has read that.

**Test.** `GroupAddWithAnOldRosterTest`, on real processes.

**Cost.** An unsigned charter is now refused only after the log has been read.

**Second reading.** By reading, nothing is sent unless the log's own roster has signed the charter. Nothing was found.
