# SEC-6: in the browser's verifier, the files being checked could replace the roster

**How it showed.** One of a rival's "receipts" was a made-up roster, and beside it a forged receipt showed as valid.

**Cause.** Any dropped file that began with `{` was taken as the roster.

**Fix.** The roster has a field of its own. A drop gives it only to the saved page while that has none, and only as a lone `.json` file. Any other
`.json` file is ignored with a notice.

**Test.** `SmuggledRosterTest`, in Chromium, drops the made-up roster alone and beside the forgery, under both kinds of name. The console's tour
dropped each vector's roster together with its files. It now chooses the roster in the field, and expects the same verdicts.

**Cost.** The roster cannot be dropped together with the files.

**Second reading.** By reading, no drop replaces a roster that the page has, and the changed tour expects the same verdicts of the same vectors. No browser was run for this.

**Without the fix.** With the page's old sources built against today's verifier, both cases of `SmuggledRosterTest` failed with "Valid receipt". The old built page passed them, since it takes today's receipt for invalid under that roster too, so the test now also checks that the forgery verifies once that roster is chosen.
