# Other frameworks' copies of decrypted records passed into plain topics

**Found by** a model that read the code and had not written it.

**Cause.** `PlainCopies` refused a record that was marked as decrypted only if it also looked like a dead letter of Spring Kafka, Connect or Streams, by its headers, its topic's name or its client's ID.

**Fix.** The mark alone decides. A record that arrives with `tallystick.decrypted` enters no plain topic that the operator has not listed. The lists of names remain only for copies that have lost their marks, where they can only refuse.

**Cost.** An app that means to publish what it has derived from a secret, and passes headers on as Streams does, must now remove the header or have its topic listed.

**Limit.** Nothing shows where a copy without the gateway's headers comes from.

**Tests.** `PlainCopiesTest#aCopyOfAnEncryptedRecordIsRefusedWhoeverMakesIt`, and a case of `RefusedRecordsTest` with a planted bug.
