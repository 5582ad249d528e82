# NEW-PROGRESS-7: a censoring leader outlasts an ID that has under about 6 s to live

This is closed without a fix, because the answer is right: the app chose the deadline, and is told truly that it was missed. It is what is left of [CHK-2](bug-chk-2.md).

**How it shows.** A message under an ID that the application chose, with 5 s to live, fails with `ID_EXPIRED` if its leader censors it. That answer is true and proven, and the message can be sent again under a new ID.
The default publisher replaces its IDs at half their life, and sends such a message again by itself.

**Why it stays.** A leader must get some time before it is replaced, and an application can choose a life that is shorter than any such time. So the limit can be lowered but not removed.
Five of the six seconds allow for honest clocks that differ. Without them, any app could have honest leaders replaced.

**Test.** `IdsInTheirLastMinuteTest#ifTheIdHasOnlySecondsToLiveTheAppIsToldTrulyAndCanSendItAgain` holds what is promised. The failure is the proven one, a liar that replays the slice never gets it logged,
and a message under a new ID passes the same censor. It replaces a test that asked for the message to be logged within 5 s. The threat model names the exception to P6, and the client's guide says to leave a minute.

**Looked at again.** The log could take an ID for some seconds beyond its expiry, or the library could add those seconds unasked. Both only rename the expiry: an app relies on nothing being logged after the time that it gave,
and one that wants the seconds can add them itself. As long as the expiry is a deadline for the log, a message that is sent just before it can miss it, even under an honest leader. So no fix is possible.
