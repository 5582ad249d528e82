# REV-8: a wiped member that never rejoined could pass the simulator

**Who found it.** A model that read the tests' history and had not written them.

**Cause.** If too few honest members remember their votes after a storm, the liars pause until a wiped member has rejoined. If it did not, the seed passed, because the liars might have harmed their own nodes.

**Fix.** The simulator now looks whether they have. If a quorum of each group's nodes vote, the rejoining is owed, and the seed fails without it. A bound on how often the excuse is used was not chosen, since it would miss a rare bug.

The seeds catch the planted bug `never-asks-to-rejoin`. It has not been shown that this very check is what catches it.
