# SAFE-202: at the highest session, a message that was never logged was called logged

**Found by** a model that read the safety argument and had not written it.

**How it showed.** In a scripted exchange, after a thief had logged in the highest session, a new message failed with `RECEIPT_EXPIRED`. If it had the bytes of an earlier process's message, it got that one's receipt.

**Cause.** All later processes share that session, yet a drawn session was taken to be this process's alone.

**Fix.** In that session a trim point, or an equal header under another signature, gives `OUTCOME_UNKNOWN`. Its requests carry a nonce, and no session is raised beyond it.

**Tests.** `RestartTest#inTheHighestSessionAnotherProcesssMessageDoesNotPassForItsOwn`.

**Cost.** Processes in that session cannot fence each other by session. Only a rule of the nodes could keep a thief from reaching it.
