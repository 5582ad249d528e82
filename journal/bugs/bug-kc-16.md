# KC-16: a partition could briefly have two owners

**Found.** A model that read the documents and the code found it.

**Cause.** There were two. The claim's four seconds were counted by a clock that stands still while a machine is suspended. And the claim listed only 8,192 consumers, so a successor did not wait for the others.

**Fix.** The claim also lapses by the date. A consumer that cannot be listed is refused.

**Cost.** A date that leaps ahead costs one look at the claim. An app can have 8,192 consumers.

**Test.** `RetriesAndTakeoversTest.aHolderThatWakesFromSuspensionDoesNotCountOnItsClaim` and `ManyConsumersTest`.
