# `tally publish` logged byte order marks and carriage returns, and blamed the wrong line

A file from Windows became `"\ufeffone\r"` and `"two\r"`, because lines were split at line feeds and nothing else was looked at. A Latin-1 byte in line 3 of a pipe was reported for line 1,
because a read fails as a whole, and the command named the first line that had no acknowledgement.

Text now loses both, and `--any-lines` keeps every byte. A carriage return inside a line stays, as HL7 uses it, and so does an empty line, so that line N is still message N. Faults of the input count their own lines. `TextInputTest` shows it.
