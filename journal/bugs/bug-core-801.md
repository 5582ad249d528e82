# After one change of an authority key, a second recovery passes off lost messages as kept (CORE-801)

**Found by** a model that tested the fixes of recoveries and had not written them, at 17dabbfb3.

**The promise.** It breaks R7 and P2, and R2 as well. Nobody lies. It takes two recoveries, a member that misses both, and a change of a signer's key between them.

**How it showed.** Of four members, one was off during recovery 1, and held two messages that it gave up. A signer then changed its authority key. Two members lost their disks, so only one report for recovery 2 remembered the first.
`sign` said to add `--without` for that member, which had reported and supplied all that it held. The absent member came back, learned of recovery 2, and showed as rebuilding without knowing that it held a lost branch.

In the script the two emptied nodes enact without the file of supplied batches, and start before the member that has the log. The returning member then fed both the lost branch. A new subscriber got the two lost messages, not marked as possibly stale, and exited 0. No message was acknowledged in the 20 s after the fourth node started. That showed in two of two runs.
When the emptied nodes enacted with the batches, the returning member was only stuck, and fed nothing to a node that was rebuilt four times.

**The control.** Without the change of the key, the returning member knows that it holds a lost branch. It feeds nobody, and publishing resumes.

**The cause.** The fix of KB-6 took a lone account only with a quorum's signatures by keys in use. Without it, the plan's line ends at a base in the views of recovery 1, and `KeptHead.givesUp` takes every lower certificate from before that recovery for kept.

**Fix.** [KB-6](bug-kb-6.md) has it, and its test.
