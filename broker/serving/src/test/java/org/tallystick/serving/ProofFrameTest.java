package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.wire.ProofFrame;
import org.tallystick.ledger.wire.ToClient;

class ProofFrameTest {
    private final FakeNode node = new FakeNode();
    private final CertifiedRange one = rangeOf(node.slice(node.bank, 1, 0, "a", "b"));
    private final CertifiedRange other = rangeOf(node.slice(node.bank, 2, 0, "c"));
    private final List<ToClient> parts =
            List.of(new ToClient.Deliver(one), ToClient.Logged.of(one, 0, 0), new ToClient.Deliver(other));

    @Test
    void itMeansWhatItsPartsWouldAndHoldsEachBundlesVotesOnce() {
        byte[] bytes = new ProofFrame(parts).encode();

        List<ToClient> read = ByteReader.decode(bytes, ProofFrame::messagesOf);

        assertThat(read)
                .map(Encodable::encode)
                .containsExactlyElementsOf(parts.stream().map(Encodable::encode).toList());
        assertThat(((ToClient.Logged) read.get(1)).proof().batch().certificate().votes())
                .isSameAs(((ToClient.Deliver) read.get(0)).range().certificate().votes());
        int apart = parts.stream().mapToInt(part -> part.encode().length).sum();
        assertThat(bytes).hasSize(3 + apart - one.certificate().votes().sizeBytes());
    }

    @Test
    void aLoneMessageHasOnlyItsPlainForm() {
        assertThat(new ProofFrame(List.of(new ToClient.Leaving())).encode()).isEqualTo(new ToClient.Leaving().encode());
        assertThat(ByteReader.decode(new ToClient.Leaving().encode(), ProofFrame::messagesOf))
                .containsExactly(new ToClient.Leaving());
    }

    @Test
    void aFirstPartWithoutVotesIsMalformed() {
        byte[] bytes = new ProofFrame(parts).encode();
        bytes[3] = 0;

        assertThatThrownBy(() -> ByteReader.decode(bytes, ProofFrame::messagesOf))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("no votes");
    }

    private CertifiedRange rangeOf(Submission submission) {
        QuorumProof certificate = node.attestation(submission);
        var genesis =
                ChainHead.genesis(new Digest(1, 2, 3, 4), submission.header().partition());
        return new CertifiedRange(List.of(Batch.after(genesis, 0, 0, 0, 0, List.of(submission.slice()))), certificate);
    }
}
