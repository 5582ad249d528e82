package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.local.LaunchOptions;

/** Bytes that TLS rejects are not the member's word. Whoever is on the path, and has no key, cannot get an honest member accused. */
class DamagedLinksTest {
    private static final int HONEST = 3;

    @TempDir
    Path folder;

    @Test
    void oneFlippedBitOnEachLinkAccusesNobody() throws Exception {
        assertThat(statusAfterFlippingBits()).doesNotContain("MISBEHAVED", "accused", "forged");
    }

    private String statusAfterFlippingBits() throws Exception {
        var relays = new ArrayList<Relay>();
        try (var rig = new CommandRig(folder, LaunchOptions.standard())) {
            // Addresses are not signed, so this member's copy can lead through the relays.
            String roster = Files.readString(rig.files().rosterFile());
            for (int member = 0; member < HONEST; member++) {
                Address real = rig.exchange.roster().group(0).node(member).peerAddress();
                relays.add(new Relay(real));
                roster = roster.replace(
                        '"' + real.toString() + '"',
                        "\"127.0.0.1:" + relays.getLast().port() + '"');
            }
            Path config = rig.files().configFile(HONEST);
            Files.writeString(config.resolveSibling("roster.json"), roster);
            Files.writeString(config, Files.readString(config).replace("../roster.json", "roster.json"));
            rig.exchange.startAll();
            rig.tally("status").succeeded();

            for (Relay relay : relays) {
                relay.touchTheNextBytes();
            }
            for (Relay relay : relays) {
                assertThat(relay.replaced.await(2, TimeUnit.MINUTES))
                        .as("the damaged link was closed")
                        .isTrue();
            }
            Result status = rig.tally("status");
            return status.out() + status.err();
        } finally {
            for (Relay relay : relays) {
                relay.listener.close();
            }
        }
    }

    private static final class Relay {
        final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        final CountDownLatch replaced = new CountDownLatch(1);
        private final AtomicBoolean isArmed = new AtomicBoolean();
        private final CountDownLatch touched = new CountDownLatch(1);

        Relay(Address target) throws IOException {
            Thread.ofVirtual().start(() -> {
                while (!listener.isClosed()) {
                    try {
                        Socket caller = listener.accept();
                        if (touched.getCount() == 0) {
                            replaced.countDown();
                        }
                        Thread.ofVirtual().start(() -> join(caller, target));
                    } catch (IOException closed) {
                        // The loop ends.
                    }
                }
            });
        }

        int port() {
            return listener.getLocalPort();
        }

        void touchTheNextBytes() throws InterruptedException {
            isArmed.set(true);
            touched.await();
        }

        private void join(Socket caller, Address target) {
            try (caller;
                    var callee = new Socket(target.host(), target.port())) {
                for (Socket socket : List.of(caller, callee)) {
                    socket.setTcpNoDelay(true);
                }
                Thread.ofVirtual().start(() -> copy(callee, caller, false));
                copy(caller, callee, true);
            } catch (IOException down) {
                // The caller tries again.
            }
        }

        private void copy(Socket from, Socket to, boolean mayTouch) {
            try (from;
                    to) {
                InputStream in = from.getInputStream();
                byte[] bytes = new byte[64 * 1024];
                for (int count; (count = in.read(bytes)) > 0; ) {
                    if (mayTouch && isArmed.getAndSet(false)) {
                        bytes[count - 1] = (byte) (bytes[count - 1] ^ 1);
                        touched.countDown();
                    }
                    to.getOutputStream().write(bytes, 0, count);
                }
            } catch (IOException ended) {
                // Both are closed.
            }
        }
    }
}
