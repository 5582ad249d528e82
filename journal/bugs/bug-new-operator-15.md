# NEW-OPERATOR-15: `export` and `audit` ignored `--only-member`

**How it showed.** A tester of the tools found it, on real processes. With one member's history files deleted, `tally export --only-member` of that member asked all, took the data from another, and exited 0. The live `tally audit` asked all too.
The export also said that the damaged member "skips offset 0 without proof that it has expired".

**Cause.** `Auditor` went through the roster's members, whatever the client's options said. And where a member could not locate the first offset, `Exporter` guessed a start and blamed the member for it.

**Fix.** The auditor of a client with `withOnlyMember` asks no other. No quorum then confirms the export, so it exits 1, as [NEW-OPERATOR-9](bug-new-operator-9.md) says. The live audit is a comparison, so it refuses the option.
A member that does not locate the offset is said not to have found it.

**Tests.** `StatusOfOneMemberTest#anExportOrAnAuditThatMayAskOneMemberClaimsNoQuorum` and `AuditorTest#aMemberThatCannotFindTheStartIsNotAccusedOfSkippingIt`. Both fail without the fix.

**Cost.** None.
