# CON-7: a lying leader kept a message out for good, in a topic with a small size limit

**How it showed.** A leader that ignored a slice was neither accused nor replaced. It kept two followers at a time from its proposals, until they had to jump to a trim point.

**Cause.** After a jump, `Requests.reconsider` threw all waiting slices away and added them anew, which started their timers again.

**Fix.** It drops only the slices that the log has passed. A timer starts again only if its slice was not next in line before the jump.

**Test.** `RestartedTimersTest`.

**Cost.** None.

**Second reading.** We read `reconsider`. A timer starts again only if the first slice has changed or was held back, and we found no way for a leader to bring that about without logging the slice. We wrote no test.
