# CONN-1201: a failed connector's error put its password in a plain topic (open for old topics)

**Found by** a model that tested the fix of [CONN-305](bug-conn-305.md) and had not written it.

**How it showed.** The trace of a failed connector quoted its password, and lay on a rival's disk.

**Cause.** Connect publishes such traces to its status topic, which was plain.

**Fix.** A new status topic with a usual name is encrypted, like that for the settings. `PlainCopiesTest` checks that.

**What remains.** An older or otherwise named status topic is still plain. To refuse the record there would leave a failed connector listed as running. To refuse all status records there, so that Connect needs a new topic, has not been tried. `OpenBugsTest` has the marked test.
