# NEW-LIBRARY-3: one member could make an export or an audit last for weeks

**How it showed.** It was found by reading. A member that answers each request with one batch, just inside the 10 s that a question may take, was never left.

**Fix.** In an export the members take turns of 10 s, so one wastes only its own share. An audit must read every copy. It gives up on a member that has taken a minute over one log and has needed
eight times as many ranges as f + 1 others, and reports it as not audited to the end. A member that is slow with full ranges cannot be told from a distant one, and is still waited for.

**Test.** `TrickledAuditTest`.

**Cost.** A long export connects to every member, and runs at their mean pace.

**Second reading.** By reading, two liars cannot get an honest member named, since the measure is the third highest count of ranges. A liar can still take just under a minute over each log of many, or answer each of the usual ranges
slowly, as a distant member does. That slows an audit by a bounded factor, and alters no result.
