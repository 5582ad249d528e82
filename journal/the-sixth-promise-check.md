# The sixth promise check

This repeats [the fifth check](the-fifth-promise-check.md) on format level 2, with [the harness](../testing/promise-check/README.md) that is now in the repository. Its tester wrote none of the code that it checks.

It found [two holes in saved positions](bugs/what-a-revoked-key-did-to-positions.md), which are fixed.
