# OPS-8: `tally dev` wrote over an exchange's secret keys

**How it showed.** With `roster.json` moved away, `tally dev` replaced every key, configuration and profile in the folder, and then failed on the old
data.

**Cause.** `Founding` looked only for the roster.

**Fix.** It refuses, before it writes anything, if any key, configuration, profile or data folder that it would make exists. The error says to put the
roster back.

**Test.** `DevKeepsKeysTest`, on real nodes.

**Cost.** A founding that was interrupted is not repeated in the same folder: that has to be emptied by hand.

**Second reading.** By reading, every key, configuration and profile that a founding writes is in the list that is checked first.
