# The sixth reading of the safety core

A reader who had written none of it attacked the fixes of [the fifth reading](the-fifth-reading-of-the-core.md), and the rules for jumps and anchors. **The reading was not finished,** and left no list of what it had read.
This page was written by somebody else, from its tests and changes. So nothing can be concluded about code that is not named here.

## What was found

Each has a test, which a second person saw fail without its fix. None is a fork or a lost batch.

| Bug | What went wrong | It takes | State |
|---|---|---|---|
| [NEW-CORE-30](../bugs/bug-new-core-30.md) | A subscriber that had read a lost batch did not stop. | One recovery with a loss, and two liars | fixed |
| [NEW-CORE-31](../bugs/bug-new-core-31.md) | A node that had jumped trimmed nothing more. | The loss of a checkpoint | fixed |
| [NEW-CORE-32](../bugs/bug-new-core-32.md) | An honest node served a false anchor. | Three leaked keys | fixed |
| [NEW-CORE-33](../bugs/bug-new-core-33.md) | That node could not serve the batch. | Three leaked keys | fixed |

## The review that followed

That second person also read the fixes of NEW-CORE-16, -17, -22 and -26, and looked for siblings. Each bug below was shown by a test before it was fixed.

| Bug | What went wrong | It takes | State |
|---|---|---|---|
| [NEW-CORE-29](../bugs/bug-new-core-29.md) | The fix of NEW-CORE-22 could halt a following group. | Group 0 down, a decision that reached few nodes, and two faulty members | fixed |
| [NEW-CORE-28](../bugs/bug-new-core-28.md) | A lost revocation barred the apps of kept decisions. | A loss of governance | fixed |
| [NEW-CORE-34](../bugs/bug-new-core-34.md) | An anchor rested on a lost checkpoint. | The loss of a trim, and three changes of keys | fixed |

Fresh simulator seeds, run for that review, found [NEW-CORE-35](../bugs/bug-new-core-35.md).

Like the five before it, this reading found further bugs, so more are likely.
