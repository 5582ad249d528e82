# CORE-206: a capped app filled its member's registers, and stopped all its consumers

**Found by.** A model that tested the core and had not written it.

**How it showed.** An app with a cap of 2 MiB published 65 MiB to `customs.registers`, and no other app could save a position.

**Cause.** Registers were exempt from the cap, so that a capped app can still save.

**Fix.** Homes count each app's registers apart. They refuse an app whose registers have reached its cap, and hold as much as the allowance has left. So it takes at most half of what the others leave. Holding registers to the cap itself would have stopped honest consumers, whose caps are chosen for their messages. No format changes.

**Without a cap.** Such an app could still take all the room. It must now leave a seventh of what it holds, which costs a member's only app an eighth of the allowance. `SharesTest#soDoesOneWithoutACap` fails without that.

**Test.** `SharesTest.aCappedAppLeavesItsMembersOtherAppsRoomInTheRegisters`.
