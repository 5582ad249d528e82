package org.tallystick.faults.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.faults.control.Fault;
import org.tallystick.faults.lies.Liar;
import org.tallystick.faults.lies.TestMembers;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.node.assembly.PeerSender;

class FaultyPeerLinksTest {
    private static final Duration DRAG = Duration.ofMillis(100);

    @TempDir
    Path folder;

    @Test
    void aDraggedProposalIsStrippedOfItsTagsToo() throws Exception {
        var members = new TestMembers(folder);
        SwitchedHost host = members.host(1, Fault.STRIP_TAGS);
        host.switches.set(Fault.DRAG, BitSet.valueOf(new long[] {1 << 1}), DRAG.toMillis());
        var sent = new CompletableFuture<PeerMessage>();
        var links = new FaultyPeerLinks(into(sent), host, new Liar(host), new Distances(1, List.of()));
        host.sendThrough(links);
        Batch batch = members.firstBatch(1);
        var tagged = new Authenticator(new byte[7 * TagKey.TAG_BYTES]);
        long startNanos = System.nanoTime();

        links.send(0, proposal(batch, tagged));

        assertThat(sent.get(1, TimeUnit.MINUTES).encode())
                .isEqualTo(proposal(batch, tagged.withoutTags()).encode())
                .isNotEqualTo(proposal(batch, tagged).encode());
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(DRAG);
        assertThat(host.switches.fired(Fault.DRAG)).isEqualTo(1);
    }

    private static Proposal proposal(Batch batch, Authenticator each) {
        return new Proposal(List.of(new Proposal.Entry(0, batch, List.of(each, each))));
    }

    private static PeerSender into(CompletableFuture<PeerMessage> sent) {
        return new PeerSender() {
            @Override
            public void send(int peer, PeerMessage message) {
                sent.complete(message);
            }

            @Override
            public void broadcast(PeerMessage message) {
                sent.complete(message);
            }
        };
    }
}
