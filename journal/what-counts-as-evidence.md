# What counts as evidence

**The problem.** The design said that two attestations for different headers at one height are a proof of fraud. Taken alone, that rule was wrong in one way and too
weak in two.

**It framed honest nodes.** A replica attests on f + 1 others' attestations, and did not compare the batch with what it had committed before. With two liars that is safe. Three of seven could
send their attestations for one batch, withhold the certificate, and then send theirs for a rival: the honest replica signed both. That is exactly when evidence is needed.
A replica now keeps the hash of its last commit, which was on its disk already, and attests or adopts nothing that contradicts it. This is one comparison for each batch, and
the only thing added to the normal path. `EvidenceFinderTest` has the attack, and fails without the rule.

**Colluders could dodge it.** An attestation covers its batch's ancestors, so they can sign one branch at odd heights and the other at even ones. Evidence therefore takes a link of up to 256 headers.

**It missed the commonest lie.** A leader that tells two stories never needs to attest both. Two PREPAREs in one view catch it if someone sees both. More often the victim
holds the leader's PREPARE, and the others only a certificate, with the leader's ATTEST for the other batch. A follower may honestly sign that pair, and the leader may not. So the verifier has to know who leads, and
`LeaderSchedule` moved into the ledger.

| Considered | Why not |
|---|---|
| Signing proposals | One more signature for each bundle, and a check at every follower, for a leader that is shunned anyway. |
| Counting a pair only if both envelopes show one boot number | It would clear a node that restored an old disk, and every liar would claim two boots. Certificates do not carry the number either. |
| Two envelopes with one counter | One sync can make several, and a rebuilt node's counter rests on its clock. |
| A table of recent votes by member, view and height | Work and garbage for every vote, to find what a careful liar never shows to one node. |
| Keeping each partition's last certificate, in nodes and subscribers | Something more for the collector to move at every batch. Asking the members afterwards costs nothing until then. |

**What stays open.** A node that has lost its disk cannot know what it signed, so more than f colluders can still lead it onto their other branch. Requiring one *key* for both votes gives a way out: rebuild
under a new one. The same holds for a jump over expired history, where the trim point comes with no proof that it extends the node's own head.

**Seen.** In 100 seeds of the simulator, honest nodes sent evidence 603 times, repeats included, and none named an honest member. The demo's evidence was 391 bytes. A planted bug that takes votes of two views for a double vote is
caught at seed 7. One that takes a deceived follower for the leader was *not* caught in 200 seeds, so that rule rests on a test vector.
