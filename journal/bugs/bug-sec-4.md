# SEC-4: export and audit took history that retired keys had forged

**How it showed.** One member served a made-up batch under four leaked retired keys. The export held it, and the audit reported a fork against each honest member.

**Cause.** `MemberCopy` used the rule for files, which may be older than a change of keys and are therefore only marked as not conclusive.

**Fix.** A live member must show keys in use, or an anchor. One that cannot is treated as behind: it gets 5 s, and is then named and passed over.

**Sibling.** The audit of a folder took retired keys' word for a trim, and did not mark the result. `AuditedLog.verifyTrim` now takes it only if the stored log holds that very checkpoint.
Another batch in its place is a problem, and a checkpoint beyond the log's end marks the result as not conclusive.

**Test.** `AuditAgainstRetiredKeysTest`.

**Cost.** Each range's links and certificate are checked twice, the signatures from the cache.

**Second reading.** By reading, a live member's range is checked against the keys in use before it joins the chain. Nothing was found.
`FolderAuditTest` now audits a stored log whose trim thieves have made up, and fails without the fix.
