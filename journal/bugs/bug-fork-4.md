# FORK-4: after a recovery, a wiped member voted again in a lost topic

**How it showed.** An honest member signed a second PREPARE for one view and height, which is evidence against it. It took two liars, a recovery that had lost a topic, and one lost disk.

**Cause.** The node rejoined the governance log in a view of a recovery that it did not know, and so compared its height on the lost branch with the echoed heights on the new one. The liars fed it the
lost log up to just below the placement, let it rejoin, and fed it the rest. The fix of [CON-1](bug-con-1.md) alone does not stop that.

**Fix.** `Amnesia.rejoinIfSafe` does not rejoin in a view of a recovery that the node does not know. Once it knows, it takes no lost batch, and puts every partition in the new views.

**Test.** `ForgottenLostTopicTest`, which failed before the fix. The planted bug `rejoins-in-an-unknown-recovery` is the old code.

**Cost.** None that shows: the node could not speak in such a view before either.

**Second reading.** By reading only, against a recovery that is learned before, during and after the rejoining. Nothing was found.
