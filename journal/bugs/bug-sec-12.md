# SEC-12: two commands wrote over files, a key or a receipt among them

**How it showed.** `proposal verify --out` replaced any file. `publish --receipts` replaced the receipt of a lost message with that of the message
which took its offset, or a receipt of another exchange.

**Cause.** Both opened their files with the default options.

**Fix.** Both create new files only. A receipt whose name is taken is saved as `NAME.2.receipt`, and the command says so.

**Siblings.** The other commands' writes were read. They create new files, or rewrite the one that they were given for that purpose, or name evidence
by its hash.

**Test.** `OverwrittenFilesTest`, on real nodes.

**Cost.** A script that saves the governance log to the same file again must remove it first.

**Second reading.** By reading, `CREATE_NEW` also refuses a link in the file's place. Nothing was found.
