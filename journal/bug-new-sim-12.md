# NEW-SIM-12: a node refused a recovery while the roster was changing

It is open, and has not been traced.

**How it shows.** On 617b77c9, seed 8300263 with `--groups 2 --recoveries --amnesia --rosters` breaks `HONEST_MEMBERS_CAN_RECOVER` after 3 s. A node of group 1 says that a recovery takes the present authority keys of five members whose nodes have reported.
The simulated members may have signed with a key that was no longer the present one, and then the refusal is right.

**Test.** `FailingSeedsTest#aRecoveryAmongChangesOfTheRosterCanBeEnacted`, which is that seed, and is marked as expected to fail.
