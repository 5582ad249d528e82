# OPS-11: `doctor` found no problem with a frozen node, or with another program on both ports

**How it showed.** It exited 0 with "0 problems" in both cases, and for a node that said that it was stuck.

**Cause.** Two taken ports were taken for a node that runs without its HTTP port. A node that was not ready was only ever a warning, unless its group
was halted.

**Fix.** Two taken ports are a problem if the node does not answer the profile's app, or, with no profile, if it should answer at `httpListen` and
does not. `/ready` says whether the node is `healthy`, and one that is not is a problem.

**Test.** `DoctorOfADeadNodeTest` on real nodes, and `DoctorTest`.

**Cost.** Without a profile, a sound node whose HTTP port another program holds is a problem too. The advice says so.

**Second reading.** By reading, a node with `httpListen` off and no profile is still only a warning, since nothing can be asked of it. Nothing else was found.
