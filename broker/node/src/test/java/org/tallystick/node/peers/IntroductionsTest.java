package org.tallystick.node.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.Introduction;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;

class IntroductionsTest {
    private final ExchangeFolder files;
    private final Inspector inspector;
    private final Introductions introductions;
    private final List<Introduction> sent = new ArrayList<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long nowMicros;

    IntroductionsTest(@TempDir Path folder) {
        files = Founding.onLoopback(folder, 4);
        NodeConfig config = NodeConfig.read(files.configFile(0));
        inspector = new Inspector(
                config.seat(), config.seat()::roster, config.keys().agreement(), new SignatureCache(16), () -> 0);
        introductions =
                new Introductions(config.seat(), inspector, sent::add, (_, task) -> tasks.add(task), () -> nowMicros);
    }

    @Test
    void aNodeIntroducesEachOfItsOwnMembersAppsOnce() {
        List<Credential> own = IntStream.range(0, 100)
                .mapToObj(app -> credential(0, "app-" + app))
                .toList();
        own.forEach(introductions::onConnected);
        introductions.onConnected(credential(1, "visitor"));
        work();
        own.forEach(introductions::onConnected);
        work();

        assertThat(sent).flatMap(Introduction::credentials).isEqualTo(own);
        assertThat(own).allMatch(inspector::remembers);
    }

    @Test
    void anIntroductionVouchesForNothingAndIsNotPassedOn() {
        Credential real = credential(1, "real");
        var forged = new Credential(credential(1, "forged").app(), real.issuerSignature());
        List<Credential> named = List.of(real, forged, credential(2, "of-a-third"));

        introductions.onIntroduction(1, new Introduction(named));
        work();

        assertThat(named).filteredOn(inspector::remembers).containsExactly(real);
        assertThat(sent).isEmpty();
    }

    @Test
    void aFloodIsBoundedInWorkAndInMemoryAndCostsOtherMembersNothing() {
        var forged = new Credential(
                credential(1, "forged").app(), credential(1, "real").issuerSignature());
        flood(forged);
        work();
        flood(forged);
        work();
        assertThat(inspector.credentialChecks()).isEqualTo(Introductions.APPS_PER_SECOND);

        for (int second = 0; second < 5; second++) {
            nowMicros += 1_000_000;
            flood(forged);
        }
        assertThat(tasks).hasSize(Introductions.APPS_PER_SECOND);

        Credential honest = credential(2, "honest");
        introductions.onIntroduction(2, new Introduction(List.of(honest)));
        work();
        assertThat(inspector.remembers(honest)).isTrue();
    }

    private void flood(Credential credential) {
        for (int message = 0; message < 100; message++) {
            introductions.onIntroduction(
                    1, new Introduction(Collections.nCopies(Introduction.MAX_CREDENTIALS, credential)));
        }
    }

    private Credential credential(int member, String name) {
        return files.issue(member, name).credential();
    }

    private void work() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
