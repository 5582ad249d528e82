# A gateway described topics to a guest that had expired

**How it showed.** [An outsider's trial](../checks/an-outsiders-trial.md) found that a gateway went on listing and describing an expired guest's topics, with its old rights. It served no record or offset.

**Cause.** The gateway renews its copies of topics by a look at the catalog. Once a credential has ended, every look fails, and a failed look counted as an outage, in which the last copies are served on purpose.
A revoked app took the same way.

**Fix.** A look that fails because the credential has ended now says so to the app's state. From then on each topic that a client names is `TOPIC_AUTHORIZATION_FAILED`, and the list of all topics is empty, as Kafka's is for a user without rights.
To fail the list was no option, since that answer has no place for an error.

**Test.** `GuestGuideTest#aGatewayShowsAnExpiredGuestNoTopic`, on a real gateway. Without the fix the topic was still described after three minutes.
