# OPS-207: after the upgrade from level 1, `tally lag` denied groups that were behind

**Who found it.** A model that tested this part and had not written it.

**How it showed.** It found no group, although one had saved a minute ago and was 40 messages behind.

**Cause.** The survey left out the writes of level 1.

**Fix.** It reads them once for all the member's apps, and chooses among keys as the app's last key would.

**Tests.** `OldFoldersTest#withTwoPositionsForOneAppsName`.

**Cost.** One scan of what level 1 wrote, until that has expired.
