# OPS-206: a gateway that came back from the upgrade with a new profile doubled records

**Found.** A model that tested the operator's tools and had not written them found it. Ten records that were under way when all stopped were logged twice.

**Cause.** The gateway looked for the claim of level 1 under its own keys alone, found none, and so doubted no producer.

**Fix.** It goes on from the last claim under any of the app's keys, which `FirstLevelRegisters` finds in the scan that saved positions already make. After other keys it doubts earlier producers, and awaits the listed consumers.

**Cost.** An app's first claim waits for that scan.

**Test.** `AppsOfAGatewayTest.aProducerFromBeforeTheUpgradeIsDoubtedIfItsAppHasGotNewKeys`.
