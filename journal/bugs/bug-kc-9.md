# KC-9: a former member, or a revoked app, could open later messages

**Found by** a model that read the documents for known bugs.

**How it showed.** After a reader had been replaced in the roster, publishers went on sealing under the key that it has.

**Cause.** A grant was judged without the roster.

**Fix.** Nothing is sealed under a key that is wrapped for a former member. Messages wait for the owner's next grant, as in [KC-23](bug-kc-23.md).

**Tests.** `EncryptionAfterALeaverTest`.

**Cost.** Replacing a member stops the encrypted topics that it read until their owners act, and ends publishing to its own.

**The same for apps.** A revoked or unlisted app held its member's secret, and could open later messages with a liar's help. Three attempts failed, and the fourth is [keys-from-the-readers-nodes.md](../keys-from-the-readers-nodes.md).

**An attempt that failed.** The rule for leavers was extended to apps. The key registry noted each revocation of a key that may have leaked, until that member announced a new secret. Publishers sealed nothing under a key that was wrapped for such a member, or under a list that names single apps.
Nothing leaked then, and 27 other tests of `EncryptedTopicTest` passed. But both marked tests still failed, now with `NO_KEY`: the listed apps got nothing either.

- One member's revocation of any app stopped every encrypted topic that it reads, also its rivals'. The owner's next grant did not end that. It would take a vote on a new authority key and new profiles for all that member's apps, or dropping the member. That breaks P8, and no member would dare to revoke.
- A list with single apps could never be used again.

**What a fix would take.** A revoked app knows the topic's present key, and every secret that its member's apps share. So each later key must be wrapped for something that differs between those apps. Their own keys are not in the governance log, since issuing needs no network, and 2,200 apps would take 176 KB in each grant.

**A second attempt, with a tree of keys.** The hash of an app's name picked a leaf in a tree of depth 32, whose keys followed from the authority key. A new profile held the keys on its path.
To revoke, the member announced a new wrapping key, with its secret encrypted under each subtree that has no revoked leaf. That needed no vote. It was built for a reading member, and run against scripted nodes.

| Who opens a message that is sent | The revoked app | Another new profile | A profile of the previous release |
|---|---|---|---|
| Two minutes after that announcement | **Yes** | Yes | Yes |
| After the owner's next grant | No | Yes | **No**, and it cannot publish |

It was not kept, for these reasons.

- The leak went on until each owner had fetched its offline key, as it does with today's remedy. To stop publishers meanwhile is the first attempt again.
- A revocation followed by a rival's grant stopped all of that member's existing apps.
- The announcement took 1,231 bytes for one revoked name, 8,367 for nine and 78,159 for a hundred, where a record may have 8 KiB. It must leave out all of them each time, since one thief may have two profiles. Subset differences would be shorter, with larger profiles.
- It did nothing for an unlisted app, nor for one of the owner's, which can derive the topic's later keys from the secret that it has.

**A third attempt, which needs neither new profiles nor the owners.** It was built in the governance log's replay and the client's keys, and run against scripted nodes. It had two new records.

- The revoking member logged a new secret, wrapped for each credential that stays in its `issued-credentials.txt`. That file has only signing keys, so each was mapped to its X25519 twin. The first secret was part of the context, so that an app without it would gain none.
- The same member then handed out the next key of each topic that it reads, in 535 bytes for three readers. Each copy's ephemeral key followed from the topic key. So a publisher that opened its own copy could check all the others, and ignored the record if one was wrong.

| Who opens a message that is sent | Two minutes later | After the owner's next grant |
|---|---|---|
| The revoked app, of a reader or of the owner | No | No |
| A recorded app of that member, with its old profile | Yes | Yes |
| Another reader, also if a lying one has wrapped rubbish for it | Yes | |
| A reader that is added afterwards | | Yes, with all the history |
| A valid app of that member that is not in the file | **No**, and it cannot publish | |

So the leak ended and no rival's publisher waited. The unmarked tests of `EncryptedTopicTest` passed, and the marked ones, which log no such records, still failed. No command was built. It was not kept, for these reasons.

- One revocation stopped every app that was issued elsewhere or by a program. Issuing needs no network, so nothing can list them.
- A renewal cost 1,699 bytes of the authority's share for 10 apps, 30,908 for 314 and 214,075 for 2,200. That share is 1 MiB a year, so the fifth revocation of such a member would not fit, and the first four would take most of its room for votes. Every client of an encrypted topic replays those bytes for ever.
- An owner cannot derive a key that a reader has handed out. So `tally topic readers` could no longer bring back every key that a recovery has lost, and acknowledged messages would stay sealed. That was found by reading.
- It did nothing for an unlisted app.

**What the three had in common.** Each wrapped keys for apps in the governance log. But an app that is neither recorded nor ever connected has no secret except the one that the revoked app has too. So somebody who is online must tell the two apart.

**Fix for apps.** Profiles hold a pass and no secret. The readers' nodes hand out a chain of keys, which each revocation moves on.

**Tests for apps.** `HandedKeysTest`, `RevokedAppsKeysTest` on real processes, and the two that were marked: `EncryptedTopicTest#aRevokedAppOpensNoLaterMessageWhileTheOthersReadOn` and `#anAppThatIsNoLongerListedOpensNoLaterMessage`.
