# GW-209: one Kafka user could lock the others out of the member's registers

**Found.** A model that tested the gateway and had not written it found it. A user created `MEMBER.brief-registers` for itself alone, and the batches of other users then timed out.

**Cause.** The gateway passed such a request on, and a register takes its topic on any terms.

**Fix.** `TopicSafeguards` refuses both names.

**Cost.** None. A native app can still create those topics on its own terms.

**Test.** `TopicsAsToldTest.noClientChoosesTheTermsOfItsMembersRegisters`.
