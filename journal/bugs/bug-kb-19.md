# KB-19: rebuilt nodes stayed silent once three of a recovery's signers had new keys

**Found by.** A model that listed the known bugs from the documents and the code.

**How it showed.** Six nodes had enacted a recovery. After three changes of authority keys, an empty seventh never followed it.

**Cause.** The signatures counted only while more than f of their keys were in use.

**Fix.** Such a plan is followed once q members show it under their present node keys, and q authorities of any epoch have signed it. That is as many node keys as could certify any log. Retired keys are tried only once that many have shown it, so a forgery costs no search.

**Cost.** None in ordinary use. It takes q members where fresh signatures take one, so `tally` still asks signers to sign again. `enact` still takes q keys in use, since a stopped node has nobody to ask, and cannot tell such a plan from a forgery.

**Tests.** `SignedRecoveryTest`: `aRebuiltNodeFollowsARecoveryThoughThreeOfItsSignersHaveNewKeys` and `fewerThanAQuorumCannotMakeOneUpWithRetiredKeys`.
