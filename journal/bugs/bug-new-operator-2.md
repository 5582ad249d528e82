# NEW-OPERATOR-2: a rival's file named `-h` made `tally verify *` exit 0

**How it showed.** `tally verify --roster roster.json -h forged.receipt`, as a shell expands `*` in a folder from a rival, printed the help and exited 0, which
means that all files are valid. A name that began with `-` and held line feeds put a line `VALID  forged.receipt` in the usage error.

**Cause.** A shell's `*` gives names that the parser takes for options, and the parser's errors quote them as they are.

**Fix.** Every command refuses an argument that looks like an option and is also the name of a file. `./` before the name, or `--`, says that the file is meant.

**Siblings.** By reading, `tally recover sign` read each `*.receipt` of the untrusted folder whole, so a huge one would have run it out of memory. It is now named and left out.

**Test.** `RivalsFilesTest`. The two outputs above were seen by hand before the fix.

**Cost.** A stray file named like an option must be renamed before that option can be used in its folder.

**Second reading.** A file named `--` was still taken for the end of the options, so `verify` exited 0 without having read it. It is now refused too (`RivalsFilesTest#norIsOneThatIsNamedLikeTheEndOfTheOptionsPassedOver`).
Another reader went through that change, by reading only: whatever follows the first `--` is taken for a file, and that `--` is refused if it is one. No fault was found.
