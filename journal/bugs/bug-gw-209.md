# GW-209: one Kafka user could lock the others out of the member's registers

**Found.** A model that tested the gateway and had not written it found it. A user created `MEMBER.brief-registers` for itself alone, and the batches of other users then timed out.

**Cause.** The gateway passed such a request on, and a register takes its topic on any terms.

**Fix.** `TopicSafeguards` refuses both names.

**Native apps.** They could do the same. From level 3 on, an app's own command has no effect unless it has the usual retention and lists, and no encryption. `ThirdLevelTest#noAppChoosesTheTermsOfItsMembersRegisters` fails without that.

**Cost.** Other terms take a proposal by the member's authority.

**Test.** `TopicsAsToldTest.noClientChoosesTheTermsOfItsMembersRegisters`.
