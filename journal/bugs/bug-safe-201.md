# SAFE-201: after a resume from cold history, a replica prepared a rival of its view's base

**Found by.** A model that read the safety argument and had not written it.

**How it showed.** On one bare core, with a lying leader. No fork was shown, and it was not run on real processes.

**Cause.** A jump drops the backed chain. The jump to a trim point first tries to adopt the range, which shows that the chain may go. The jump to a resume point did not.

**Fix.** Both go through `Certification.adoptOrJump`. It costs nothing.

**Test.** `ResumeBelowABaseTest`.
