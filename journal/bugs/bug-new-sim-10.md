# NEW-SIM-10: a member whose head had been certified twice could not sign a recovery

**How it showed.** In one seed of `./tally simulate --recoveries --groups 2 --politics --registers --amnesia`. The plan listed no loss, and still said that an honest member "proves batches that it has not supplied".
It had nothing to supply, and a member cannot leave itself out. By reading, that member's lock was left out of the plan too.

**Cause.** A later view can certify an inherited batch again. A head with that later certificate outranks the floor, and so had to be supplied, although it is the floor's own batch.

**Fix.** A head that is the floor's batch counts as held (`RecoveryPlanner.baseOf`).

**Test.** `HeadCertifiedTwiceTest`, which failed before the fix. The seed passes on its own commit with this change alone.

**Cost.** None.

**Second reading.** By reading only. Such a head stands alone and is of the floor's recovery, so its view is true, and a lock that it outranks was abandoned. The floor's holders cover the base by their height, and the member's lock brings its own batches. Nothing was found.
