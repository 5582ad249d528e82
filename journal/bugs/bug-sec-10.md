# SEC-10: `tally publish` logged a mangled key, dropped a header, and exited 0

**How it showed.** It was also found as OPS-6. With no locale, as under cron, `--key Zürich` was logged with two U+FFFD, in another partition. `tally
verify` showed "Pay ?100" for "Pay £100". A repeated `--header` kept only its last value.

**Cause.** Java decodes arguments, and encodes output, by the locale. The headers were collected in a map.

**Fix.** Both launchers choose a UTF-8 locale where there is none. Every command refuses an argument with U+FFFD, which is what Java puts for bytes
that it cannot decode. All output is UTF-8. Headers are a list.

**Siblings.** The refusal is in `Tally.main`, so it covers groups' names and the reasons of proposals.

**Test.** `PublishArgumentsTest`, on real nodes.

**Cost.** An argument cannot hold a true U+FFFD. Each command runs `locale` once.

**Second reading.** By reading, a header is split at its first `=` as before, and the refusal comes before any command runs. Nothing was found.

**Without the fix.** With the launcher's locale, the refusal, the UTF-8 output and the list of headers struck out, all four cases of `PublishArgumentsTest` failed as described above.
