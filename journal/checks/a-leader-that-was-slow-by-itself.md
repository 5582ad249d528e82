# The simulator objected to an accusation that was true

**Seed 3201047** with `--groups 3 --amnesia --rosters` broke `LIARS_CANNOT_HARM_A_STANDING` on 9eaaaac1. It was no bug in the product, and no limit changed.

The run had drawn so small a limit on uncertified bytes that the leader's window held one batch. Honest apps then wrote to fifteen of its partitions at once. Each batch was certified in 50 to 75 ms, and the next was proposed at once,
so slices waited for over 400 ms. The leader owned up to that, but slices that are late in eight partitions count all the same, as they are meant to. No liar brought it about: when we made the liar stop lying 0.7 s before those writes,
the same member accused the same leader, 20 ms sooner.

The check now excuses an accusation if all of these have held within the last half second:

- the leader's uncertified proposals filled its window, at a heartbeat in which it owned up to strain;
- none of its proposals waited longer than 150 ms for its certificate;
- none held a slice of any app but the simulator's honest publishers.

So a batch that liars get stuck, or a flood from their apps, excuses nothing. Seed 3101396, which looked alike, still breaks the check on that commit. It was a bug: [NEW-PROGRESS-13](../bugs/bug-new-progress-13.md).

**Second reading.** By reading only: the excuse needs a full window, the leader's own word, and neither a stuck batch nor a liar's app in any of its proposals, so it covers nothing that liars bring about directly.
