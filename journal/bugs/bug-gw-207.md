# GW-207: two dozen quiet producers filled their member's registers

**Found.** A model that tested the gateway and had not written it found it. 24 idempotent producers wrote 240 KB a second to `MEMBER.registers`, until nobody of that member could commit.

**Cause.** A partition had 8 IDs. Further producers took turns, so nearly every batch began a run, and each run writes the claim.

**Fix.** `IdAllowances` gives a crowded partition an eighth of the member's budget, and doubles that budget in the background. A producer then begins one run in 15 minutes. A newcomer takes the ID that was used the longest ago, and no longer the one that was taken the longest ago.

Smaller writes alone would not do: by calculation, even 600 bytes at 50 writes a second make 78 GB in 30 days. Runs in the brief registers would be gone after an outage of 30 minutes, and [retries would be doubled](bug-kc-2.md).

**Cost.** A crowded topic draws on the member's stock of IDs, of which half is left to others. Where that is not enough, producers still take turns. Each short-lived producer still writes the claim once.

**Test.** `ManyProducersTest`.

**Short-lived producers.** Homes now [slow the claim down](bug-stress-205.md#any-other-busy-reader) as the room runs short, so a new producer waits for about a second where it waited until old writes expired. `BusyRegistersTest#norDoesAGatewayWhoseProducersEachSendOneRecord` shows that.
A write of the claim takes about 3.5 KB there, as it repeats up to 200 entries. So one a second still needs about 10 GiB, and the marked test stays.
