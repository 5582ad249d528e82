# KC-9: a former member, or a revoked app, could open later messages (open for apps)

**Found by** a model that read the documents for known bugs.

**How it showed.** After a reader had been replaced in the roster, publishers went on sealing under the key that it has.

**Cause.** A grant was judged without the roster.

**Fix.** Nothing is sealed under a key that is wrapped for a former member. Messages wait for the owner's next grant, as in [KC-23](bug-kc-23.md).

**Tests.** `EncryptionAfterALeaverTest`.

**Cost.** Replacing a member stops the encrypted topics that it read until their owners act, and ends publishing to its own.

**What remains.** A revoked or unlisted app that holds its member's secret can open later messages with a liar's help, until the member changes its authority key. The secret follows from that key, and nodes take one announcement for each. `tally credential revoke` says so.

**An attempt that failed.** The rule for leavers was extended to apps. The key registry noted each revocation of a key that may have leaked, until that member announced a new secret. Publishers sealed nothing under a key that was wrapped for such a member, or under a list that names single apps.
Nothing leaked then, and 27 other tests of `EncryptedTopicTest` passed. But both marked tests still failed, now with `NO_KEY`: the listed apps got nothing either.

- One member's revocation of any app stopped every encrypted topic that it reads, also its rivals'. The owner's next grant did not end that. It would take a vote on a new authority key and new profiles for all that member's apps, or dropping the member. That breaks P8, and no member would dare to revoke.
- A list with single apps could never be used again.

**What a fix would take.** A revoked app knows the topic's present key, and every secret that its member's apps share. So each later key must be wrapped for something that differs between those apps. Their own keys are not in the governance log, since issuing needs no network, and 2,200 apps would take 176 KB in each grant.
A tree of keys in each profile would need only a few KB for a revocation. But it takes new profiles for all apps, and every owner's offline key after each reader's revocation, or else a new kind of record in which publishers choose the keys. Neither has been built.

**Marked tests.** `EncryptedTopicTest#aRevokedAppOpensNoLaterMessageWhileTheOthersReadOn` and `#anAppThatIsNoLongerListedOpensNoLaterMessage`.
