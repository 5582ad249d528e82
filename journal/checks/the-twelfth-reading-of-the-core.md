# The twelfth reading of the core

A model that had written none of it checked the [eleventh reading](the-eleventh-reading-of-the-core.md), its open leads, and twelve changed tests.

## Finds

| What went wrong | Fix | Test |
|---|---|---|
| **A publisher took a forged acknowledgement.** It had missed one change, and two liars held three retired keys. | It first hears a quorum, if the certificate has a key that it knew to be retired when it cut the slice. | `ClientOneChangeBehindTest`, seen to fail |
| A new member's app was shown the header, with the records' hash, of its predecessor's last slice under an app-wide ID, in a topic that it may not read. | Only a reader is shown a former member's slice. | `PermissionsTest`, seen to fail |
| Replies for repairs went round `Core.honours`. Inside a damaged block there is no hash to compare with, so a node that had missed a change could store a forgery there. | They now pass the same rule. | Found by reading. `ForgedRepairTest` was written later. Without the rule it sees the forgery stored, and with it the test found nothing more. |

The newcomer's registers and positions are not stuck with the old rows, since they are in a topic of its own name. In a topic where it may publish and not read, it is refused its predecessor's last slice, and needs another instance.
Nothing else was found in `Core.honours` or `Recoveries.takeDeferred`.

## A client that is one change behind

The eleventh reading weakened assumption 4 for clients and offline verifiers. **For an offline verifier that is right:** a true old receipt and the forgery look the same under its roster.
**For a client it is not.** Any quorum of its epoch includes an honest member, whose handshake proves the change, and without a quorum P5 lets it mark what it reads.

A subscriber already does both when it starts, which is now tested. The publisher's fix reuses `ProofScreen`. It costs a client that reaches no quorum a wait, if its slice was cut after a change and certified with the retired key.
Slices that were under way at the change cost nothing, which is why it goes by the epoch of the cut.

The rest was listed as NEW-CLIENT-100, and has [since been fixed](../bugs/bug-new-client-100.md). The governance log, a signed recovery, single queries and a running subscriber each take such a proof at once, and the first two are kept. Each would have to ask a quorum or mark its answer, and be judged again when the roster grows.
Only the governance log's case was run.

## A distant expiry in a bar

`EndedIds` keeps one latest expiry for all its credentials. So a thief's far-dated ID bars the default IDs of every credential in the same set for good, and `barred` merges all of a member's lost sets. Another member's IDs can do no such harm.
To bar by the life of an hour would let the thief's slices be logged twice. An expiry for each listed credential would mend it up to 16, but changes the checkpoint and both verifiers. It was listed as NEW-CORE-100, and has [since been fixed](../bugs/bug-new-core-100.md).

## The changed tests

| Tests | Verdict |
|---|---|
| `LostRunsTest` | Its assertions are the same, but its nodes moved into the test's JVM, where a kill closes the store. Two cases are back on processes. The others are about the gateway, which is still one. |
| `StoppingMemberTest` | It had come to cover only a client without standbys. The usual case is added. |
| `AppAudit` | It checks the order by process only for an app that a test names, and one test of 200 processes does. All others are as strict. |
| `PublishingTest`, `NewcomerAfterAnAddedGroupTest` | The promise changed, and they hold the new one exactly. |
| `StoriesTest`, `TestHost`, `GatewayAfterALossTest`, `MemoryQuotasTest` | Only the way to the same assertion changed. |
| `ReturningDiskTest` | It has two more cases, and the same assertions. |
| `MadeUpRecoveryOnProcessesTest`, `UnheardOfRekeyTest` | Both are new since fd4d0370. The second asserts a fork in one case, which assumption 1 excludes. |

## Clocks and standbys

Nothing was found, by reading alone. `MemberClocks.beginWithAProof` takes the least of a certified time, the member's clock and the client's own, so a liar can only lower it, and silence or a low answer starts the usual poll.
`Route.onMissed` moves only if the member in use also fails a ping, and a standby can cause one ping a second. Two lying standbys are replaced in turn. If they let some slices through, that can take about two minutes.
