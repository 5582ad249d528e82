# GW-205: timestamps of encrypted records lay in the clear

**Found.** A model that tested the gateway and had not written it found it. All 20 timestamps that an app had set were in the data folder of a member that was no reader.

**Cause.** `TriedStamps` put them in the claim as they were.

**Fix.** Each is hidden under a pad that is derived from the app's key, the producer, the sequence number and the time of the try. A cipher over the whole note was rejected, because a gateway of the last release fails on a note of another length.

**Cost.** A gateway of the last release that takes over cannot use the stamps, so it fails a retry that is stamped anew in a topic which the app may not read.

**Test.** `TriedStampsTest.theNoteDoesNotShowATimestamp`.
