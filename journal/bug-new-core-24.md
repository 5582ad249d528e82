# NEW-CORE-24: a made-up anchor passed a lost governance log off as the new one

**How it showed.** In a test, written after comparing the fixes of [NEW-CORE-11](bug-new-core-11.md) and [NEW-SIM-4](bug-new-sim-4.md). With three leaked keys, a liar added an anchor from after a recovery to a true certificate from before it.
The library took that governance log for the recovery's. By reading, it would then look for a command's effect in the lost log, and give the wrong answer of NEW-SIM-4.

**Cause.** `GovernanceLog` believed any anchor. That of a certificate which stands alone is checked only under retired keys.

**Fix.** It keeps an anchor only if the certificate rests on it, as a subscriber does.

**Test.** `ReadUnderAForgedViewTest#norDoesItPassALostGovernanceLogOffAsTheNewOne`, which failed before the fix. The case after it is the control.

**Cost.** The retired keys' votes in an anchored certificate are checked twice.
