# KC-25: one wide range could retire an app's registers for ever

**Found.** A model that read the documents and the code found it.

**Cause.** Registers take publisher instances from 2^30 on, and `tally propose retire-publishers` took any range.

**Fix.** The command refuses a range that reaches them. A single one can still be retired.

**Cost.** None. Two parts remain. Each start of a gateway draws new IDs, which a budget that cannot grow may lack. And each name of a native group keeps an ID until that is retired.

**Test.** `PublisherBudgetsTest`.

What is left has a marked test in `RegisterBudgetsTest`. A successor cannot simply go on under its predecessor's IDs, since a batch under their next numbers may still be retried.
