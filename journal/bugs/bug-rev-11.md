# REV-11: the promise check ignored a last reader that had died

**Who found it.** A model that read the tests' history and had not written them.

**Cause.** The checker misses messages only at a reader that has begun, and the rig did not look at the exit code of the process that reads each member back.

**Fix.** That process must exit 0, or the run has the violation `READ_BACK_FAILED`. This has not been tried with a reader that dies.

**The two scripts.** `KafkajsThroughFaultsTest` now runs `growth.js` and `commit.js`, which no test ran. They are the experiments behind [NEW-KAFKA-80 and kafkajs's growth](../kafkajs-without-guesses.md).
