# Founding without a trusted party

**Problem.** The only way to make an exchange wrote every member's secret keys into one folder. Whoever ran it could have
been all seven members for ever.

**Decision.** Each member makes its keys where they will be used, and shares one public file. Anyone assembles the roster,
each member compares its fingerprint with the others and signs it, and anyone joins the signatures to it.
[docs/guides/deploy.md](../docs/guides/deploy.md) has the steps. `tally dev`, the tests and the benchmark call the same three functions.
Nothing here was measured: none of it is on the way of a message.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How are signatures gathered? | Each in a file of its own. | Passing the roster round takes seven turns, and the slowest member holds up the rest. |
| What stops a roster made up around a node's public keys? | `node.json` names the fingerprint that its member signed. | Checking all the signatures is not enough: the forger lists authority keys of its own, and signs with them. Pinning only the member's authority key would admit any draft that it had ever signed. |
| Are addresses signed? | No. Members compare a separate hash of them. | Every move would need every member's authority key. A false address can only deny service, since whoever answers must prove the key. The first version checked only each member's own, and a review showed that the sealer could then route everybody through itself. |
| Are member files signed? | No. | A signature by a key that the same file introduces proves nothing. The comparison of fingerprints does that work. |
| Do clients check the signatures? | When they accept a credential. | At each start it would add nothing: the credential names the roster's hash. |
| A key file that others can read? | Refused by nodes and by commands that sign. | A warning in a log is not read. Client profiles are not refused, since apps get them from all kinds of secret stores. |

**A hole found on the way.** The reader checked a roster's hash only if its epoch was 0. So a file with epoch 1, the true
hash and any keys at all was accepted, by `tally verify` too. Nothing made later epochs then, so they were refused. Now each needs
[its proof](changing-the-roster.md).

**The guide is the test.** `DeployGuideTest` takes its commands from the page, runs them from the unpacked release with a
folder for each machine, and moves only the files that the page says to send.

**Still open.** People can skip the comparison, and paste the fingerprint from the draft itself. There is no support for
keys in hardware. [Rotation](changing-the-roster.md) and [revocation](../docs/guides/governance.md#credentials) came later.
