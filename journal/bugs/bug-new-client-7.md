# NEW-CLIENT-7: after a loss, a liar could acknowledge a resend that was not logged, or have a message logged twice

**How it showed.** A recovery had lost a named ID's last message. Its proof was still valid, and the home showed it and denied the recovery.

- The app sent the message again under its number, and got the lost receipt or `RECEIPT_EXPIRED`. The message was not in the log (P1).
- A restarted app sent a new message. The lost proof seemed to rule its slice out, so the message got the next number too, and the liar could have both slices logged (P4).

**Cause.** `Sequencer` believed any certified proof, however much older than its slices.

**Fix.** `ProofScreen` holds back every proof that would be acted on, other than a slice's own acknowledgement. It passes once a quorum, asked after it came, knows of no later recovery. Failing that the slice goes to every member, and a proof passes when f + 1 have sent it.
That works for an app that may not read the topic, and for one that reaches no quorum.

**What is no bug.** A slice's own acknowledgement is believed at once, even if it comes after the recovery that lost it. Five members did commit it after it was sent, which is what P1 says. The publisher cannot tell it from an acknowledgement that came a moment before the loss,
and no question could help, since the loss can come just after the answer. It finds out at its next message there: [NEW-CLIENT-8](bug-new-client-8.md).

**Test.** `LostProofsTest`.

**Cost.** A restarted named ID, or a resend by number, connects to every member and takes a round trip more for each step. With fewer than a quorum in reach a step takes 2 s or more. With fewer than f + 1 it waits, unless the client is told to use only one member.

**Second reading.** By reading, an ordinary acknowledgement or its second copy is never held, and what is held is bounded for each member. A new test disconnects the client while a proof is held, and it goes on afterwards.
A process that reused a session was still deceived, which is fixed: [NEW-CLIENT-22](bug-new-client-22.md). Two liars and an honest member that had not heard of the recovery could deceive it too: [NEW-CLIENT-28](bug-new-client-28.md), which raises the cost above.
