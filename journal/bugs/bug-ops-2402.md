# OPS-2402: a folder that was forged with retired keys was `SOUND`

**Found by** a model that had not written the code, on real processes.

**How it showed.** Three of four members changed their node keys. Old copies of their machines then logged another message at a used offset. Under the latest roster, `tally audit FOLDER` said `SOUND` and exited 0, and so did `tally proposal verify --history` for their governance log. Both had a line with `NOT CONCLUSIVE` further down.

**Cause.** Exit code 3 had been given only to the files that `FileChecker` judges. These two commands knew the fact, and left it out of their verdict.

**Fix.** Both begin with `NOT CONCLUSIVE`, and exit 3. A problem still gives `NOT SOUND` and 1. Every other command that takes a history already refused such a one.

**Test.** `UnprovenFilesTest.whatRestsOnRetiredKeysIsNeitherSoundNorCalledForged`.

**Cost.** A true backup from before most keys changed gives 3 as well, since nothing in it tells it from a forgery.
