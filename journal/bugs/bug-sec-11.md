# SEC-11: a rival's text could steer the reader's terminal

**How it showed.** The name of a file made `tally verify` paint VALID over its verdict. A member's address did the like in `tally status`, and an
unknown setting in `roster assemble`.

**Cause.** Each command had to escape such text itself, and these did not.

**Fix.** Standard output and error pass through `SafeOutput`, which spells out every control but the line feed and the tab. Line feeds are spelled out
in file names, in the cells of tables, and in errors that may quote a file or a member.

**Test.** `RivalsTextTest`.

**Cost.** `--help` has no colours.

**Second reading.** A search found no command that writes bytes through `SafeOutput`, which would mangle them. A file's name still reached the parser's errors: see [NEW-OPERATOR-2](bug-new-operator-2.md).
