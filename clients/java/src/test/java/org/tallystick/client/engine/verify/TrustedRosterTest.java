package org.tallystick.client.engine.verify;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.CertifiedLog;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Identity;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;

/** A quorum's certificate counts only for a partition that its group is known to host (P10). */
class TrustedRosterTest {
    private final CertifiedLog log = new ScriptedExchange().log;
    private final Identity identity = log.newApp("desk");
    private final Topic topic = log.catalog.topic(ScriptedExchange.TOPIC).orElseThrow();
    private final TrustedRoster trusted = new TrustedRoster(
            log.roster, MemberSet.of(identity, ClientOptions.DEFAULT), new ProofCache(64), known -> known, grown -> {});

    @Test
    void aCertificateIsRefusedUntilItsTopicIsKnown() {
        CertifiedRange range = certifiedIn(topic.firstPartition());
        assertThatThrownBy(() -> trusted.verify(range)).isInstanceOf(InvalidProofException.class);

        trusted.learnHosts(topic);

        assertThatCode(() -> trusted.verify(range)).doesNotThrowAnyException();
    }

    @Test
    void knowingOneTopicVouchesForNoPartitionBeyondIt() {
        trusted.learnHosts(topic);
        CertifiedRange beyond = certifiedIn(topic.firstPartition() + topic.partitionCount());

        assertThatThrownBy(() -> trusted.verify(beyond)).isInstanceOf(InvalidProofException.class);
    }

    private CertifiedRange certifiedIn(int partition) {
        var records = Records.of(List.of(new byte[1]));
        var header =
                new SliceHeader(new PublisherId(identity.credential().app(), 0), partition, 0, 0, 1, records.root());
        List<Authorship> shares = Authorship.sign(
                log.roster.exchange(), identity.credential(), identity.keys().signing(), List.of(header));
        return log.certify(
                new Slice(header, shares.get(0), records),
                0,
                log.roster.group(0).quorum());
    }
}
