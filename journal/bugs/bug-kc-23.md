# KC-23: messages to encrypted topics failed after a recovery that lost nothing

**Found by** a model that read the documents for known bugs. Another showed it on seven real nodes.

**How it showed.** Hundreds of a default publisher's messages failed with `NO_KEY`, until the owner had stated the readers again.

**Cause.** Every objection to sealing was final.

**Fix.** Messages wait in their order while the owner is due to end the objection. A delivery timeout names what they waited for.

**Tests.** `EncryptedTopicTest#aRecoveryThatLosesARemovalNeitherUndoesItNorLosesAMessage`. The simulator no longer excuses `NO_KEY`.

**Cost.** A waiting publisher asks a quorum every two seconds. Without a delivery timeout it waits as silently as in any outage.
