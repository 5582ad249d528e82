# NEW-SIM-11: a node polled its log for every question that waited for a certificate

**How it showed.** The simulator found it. On 3e3eefa7, seeds 8100108 and 8100481, and 8400033 with `--losses --registers --expiring-ids`, reached the simulator's limit of five million events after about three minutes of storm.

**Cause.** A node answers a question that a quorum is asked only once it holds all that it has attested, or after a second. It waited by handing the read to a reader again and again, 21 times in that second.
In the second seed every attestation was lost for the whole storm, so every question waited in vain, and its client put it again. The simulated apps call `nextSequence` once a second and give it an hour, so the calls piled up, to about 600 questions a second.
A real call gives up after 30 s, but many apps would have the same effect: a node's prompt readers would be busiest just while its group is in trouble.

**Fix.** A question waits in `OwedHeights`, and takes no reader until the certificate is announced or the second is over. All waits of a shard share one timer. Only what has been announced and is not yet stored is still polled for.

**Test.** `QueryHandlerTest#aQuestionTakesNoReaderWhileItWaitsForACertificate`, which counts the looks at the log. `eachWaitingQuestionIsAnsweredOnceWhatWasOwedToItIsCertified` is its control.
The three seeds pass on 3e3eefa7 with this change alone. The limit is unchanged.

**Cost.** None was measured. An answer now follows its certificate at once, and not at the next poll. If the certificate comes and the disk then stalls, the question fails after 10 s like any other, where it used to be answered as possibly stale.
