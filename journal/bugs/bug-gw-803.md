# GW-803: a Streams job with only encrypted topics is refused because of another job's name

**Who found it.** A model that tested the gateway and had not written it.

**The promise.** K23 says that Kafka Streams runs unmodified. The guide refuses only a job that has a plain topic of its own.

**How it showed.** The job `customs.billing-report` counted a plain topic. The member then made an encrypted topic, and started the new job `customs.billing` on it. That died with `GroupAuthorizationException`. The gateway's log blamed `customs.billing-report-totals-changelog`, to which it never writes. To follow the log's advice of `--plain-topics` would lift the guard from the older job.

**The control.** The older job is called `customs.report`.

**Cause.** `PlainCopies.wouldCopy`, which came with 8dbb344a6, takes every changelog whose name begins with the job's name and a hyphen for that job's.

**Fix.** A job is refused its offsets only for a name that no longer job's name explains. Besides, a Streams process that has fetched from an encrypted topic may not write to any plain changelog or repartition topic. That covers global tables too.

**Cost.** The second rule was at first kept in memory, so a takeover could let a copy through. [It is now stored](bug-kc-7.md).

**Test.** `PlainCopiesTest.aChangelogThatMayBeAnotherJobsStopsOnlyAJobThatWritesThere`.
