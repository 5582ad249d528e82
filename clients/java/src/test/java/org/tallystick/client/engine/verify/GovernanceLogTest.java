package org.tallystick.client.engine.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;

class GovernanceLogTest {
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;

    /** It has read a lost branch, and has yet to hear what the recovery kept. */
    @Test
    void aMemberThatServesTheNewLogIsNotCalledALiar() throws InvalidProofException {
        var exchange = new ScriptedExchange();
        int keptHeight = exchange.log.of(LOG).size();
        exchange.createTopic("member-0.lost", 1);
        var members = MemberSet.of(exchange.log.newApp("reader"), ClientOptions.DEFAULT);
        var read = new GovernanceLog(
                new TrustedRoster(exchange.log.roster, members, new ProofCache(64), known -> known, grown -> {}));
        for (CertifiedRange range : exchange.log.of(LOG)) {
            read.append(range);
        }
        var recovered = new ScriptedExchange();
        recovered.log.recover(LOG, keptHeight);
        recovered.createTopic("member-0.new", 1);
        recovered.createTopic("member-0.newer", 1);
        CertifiedRange next = recovered.log.of(LOG).get((int) read.height());

        assertThatThrownBy(() -> read.append(next))
                .isInstanceOfSatisfying(
                        InvalidProofException.class,
                        refusal -> assertThat(refusal.isOutdated()).isTrue());
    }
}
