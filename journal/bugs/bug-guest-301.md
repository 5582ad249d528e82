# GUEST-301: renewing a guest doubled its numbered messages

**Found by** a model that had not written the code, on real processes.

**How it showed.** A guest made its own keys, and sent its outbox under a named ID, from `nextSequence` on. Its credential was renewed for the same keys. `nextSequence` then answered 0, and all five earlier payments were logged again, with no error.

**Cause.** A guest's expiry is part of its `AppId`, and a row's key is the hash of the whole publisher ID. So each renewal began new rows, for every kind of ID but the app-wide one. That includes the expiring IDs under which a gateway logs idempotent producers.

**The difficulty.** Rows that level 4 wrote have the first expiry hashed into their keys, and checkpoints have signed those keys. A guest must go on in them.

| Option | Verdict |
|---|---|
| Leave the expiry out of every guest's row from level 5 on. | A row's key would depend on its batch's level, in the store, the slim frames and the audit too. And each existing guest would start again from 0 at the vote. |
| Let the library use app-wide IDs for guests. | It needs no format, and covers new keys. But existing rows cannot be continued, and expiring IDs stay as they were. |
| Let nodes treat rows with the same name, key and instance as one. | Level 4 has logs in which two such rows have different messages under one number, and a liar could show either. It also needs new searches in the store. |
| Let the library ask a quorum for an earlier row, and name that in its ID. | It needs a new query, a longer ID and a further step before each first slice. Expiring IDs cannot be told apart by their keys. |
| Renew by a governance record. | The identity would not change at all, but it is a new feature, and `credential issue` would still double. |
| **Let the renewal state the first credential's expiry.** | It won. The issuer signs the fact, and the row stays a function of the slice alone. Consensus, the store and the library's engine are unchanged. |

I began with the fourth option, and dropped it only when I saw that the gateway's IDs would need the same.

**Fix.** `AppId.firstUntilMillis` is that expiry, and `PublisherId.rowOwner` goes by it, as it already did for app-wide IDs. `credential issue` takes it from the office's `issued-credentials.txt`, which level 4 wrote too, and says whether it has renewed anything.
Earlier releases cannot read such a credential. So below level 5 nodes refuse its connection aloud, and `GuestRights.mayLog` keeps out its slices if a liar relays them.

**What remains.** A credential with new keys is a new publisher, for a guest as for any app. `credential issue` makes new keys unless it is given `--public-key`. An office that has lost its file issues a first credential again. In both cases the command says that the numbers begin at 0.
A node could refuse a guest's first slice beside a row with the same name and instance. That would stop guests whose numbers do not matter to them, and it was not built.

**Tests.** `LevelFourSamplesTest` takes a guest that 0f2f60535 stored through the vote and two renewals, with a resend under each credential. `GuestRightsTest` has the rows and the level, and the vectors have a renewal for both verifiers.

**Cost.** A renewal's slices are 8 bytes longer. A guest cannot be renewed for the same keys between its member's upgrade and the vote.
