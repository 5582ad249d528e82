## CONN-304: `tally subscribe --idle` exits 0 in the middle of a backlog

- **What happens.** `tally subscribe orders --from-beginning --idle 5` printed 4,095 of 40,000 messages, said nothing on stderr, and exited 0. A script that dumps a topic takes a tenth of it for the whole.
- **What it takes.** The reader's line to the members stalls for longer than `--idle`.
- **Promise.** C12 ("never stops short") and O16. `Subscriber.isHeldUp` is to tell "whether silence may mean something other than that no message has come" (C52). The option's help says only "once no message has come", so this is an exit 0 with no answer behind it.
- **Cause.** `SubscriberEngine.java:541` is false while no member answers, even where a proven head lies beyond the cursor. `SubscribeCommand.java:207` then takes the silence for idleness. By reading, `--share` is spared since its leases lapse, unless `--idle` is shorter than they are.
- **Fix.** Before an idle exit, have a quorum show each partition's end, and go on or exit 1 unless all are reached. Make `isHeldUp` true while a cursor is behind a proven head or no member answers.
- **Runs.** 2 of 2, with 4,095 and 4,436 printed. The control printed 40,000.

**State.** It is open, and has no marked test yet. A model that tested this part and had not written it found it.
