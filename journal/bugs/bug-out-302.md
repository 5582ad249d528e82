# OUT-302: a follower skipped messages in silence after a stop

**Found by** a model that had not written the code, on real processes.

**How it showed.** `export --follow --since 15s` was stopped for 20 s, and started with the same options. Its copy then had 2 of 12 messages.

**Cause.** It went on from the later of the copy's end and `--since`, and an age moves with each start. One option was both a first start and the consent to a gap.

**Fix.** A copy always goes on where it ends. If messages have expired, it names their offsets and exits 1. Only a time that is later than the copy's end accepts that gap, and it then goes on with all that is kept. Such a time cannot accept a second gap, since the copy has passed it by then.
With an age, the first period is written even if it is empty. Otherwise a stop before the first message would have moved the beginning too.

**Tests.** `ExpiringPeriodTest.aFollowerGoesOnWhereItsCopyEndsWhateverTheAgeOfItsBeginning` and `aFollowerOutlastsAQuietTopicAndNamesWhatExpiredDuringAStop`.
