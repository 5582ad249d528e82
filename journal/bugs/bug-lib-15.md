# LIB-15: closing a subscriber failed the client's other calls

**How it showed.** A register read that was under way when a subscriber closed failed with "Too few members answered", with all seven well.

**Cause.** `Routes.giveBack` closed every link of the main route, and a question on a closed link counted as unanswered.

**Fix.** It spares side links with open questions. And `Route.ask` asks again whenever the client itself has closed the link, which also covers a change of member and a dismissed
standby. Quorum queries and the auditor use it.

**Test.** `ClosingASubscriberTest`.

**Cost.** A connection may be made again for a question that was cut off.

**Second reading.** `ClosingASubscriberTest#soIsEveryOtherCallWhateverStepItHasReached` closes the subscriber at each of the first milliseconds of five other calls, and all succeed. By reading, the look-up of a batch goes on to the next member.
