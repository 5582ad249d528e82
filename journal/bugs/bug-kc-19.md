# KC-19: a routine change of keys stopped Kafka groups

**Who found it.** A model that ran [the ninth promise check](../checks/the-ninth-promise-check.md).

**How it showed.** A group got `GROUP_AUTHORIZATION_FAILED` for a partition in which it had not committed since. For 30 days, a new group with `latest` also read the whole history, which is the first half of KC-14.

**Cause.** Every revocation looked like that of a stolen key.

**Fix.** From level 3 on, `tally credential revoke --key --replaced` says that the key has not leaked, and its positions then count. The member's last word holds, so a forgotten option or a leak that is found later takes one more command.

**Tests.** `ResumedOffsetsTest#aRoutineChangeOfKeysNeitherStopsAGroupNorSendsItToTheStart`.

**Cost.** One more type of change. The default must suspect a theft, since the other way skips messages. 

**A voided issuer.** A routine rotation of the authority key ends by voiding the old one's credentials, which stopped groups at the positions of an app's earlier keys. The same word now covers that, if it is given after the voiding.
An earlier one could be a thief's, who can vote with a stolen authority key. Such a thief could also have vouched for that very key, which no longer counts. `ResumedOffsetsTest#aVoidedIssuerStopsAGroupOnlyUntilItsAppsKeyIsVouchedForAfterwards` fails without the fix.
