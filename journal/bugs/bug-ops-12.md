# OPS-12: `tally subscribe` printed raw escapes if its input was not a terminal

**How it showed.** Under `xargs`, or with `</dev/null`, a message could write over the lines before it.

**Cause.** It asked for `System.console()`, which needs both ends to be a terminal.

**Fix.** It asks `isatty` about standard output alone.

**Siblings.** On a terminal `--json` also escapes the controls beyond ASCII, and those that reverse text. `--raw` stays byte for byte.

**Test.** `TerminalEscapesTest`, on real nodes.

**Cost.** None that was measured.

**Second reading.** By reading, only `--raw` reaches a terminal unescaped. Nothing was found.
