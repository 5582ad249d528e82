package org.tallystick.acceptance.scripts;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;

/** How the scripts get a JDK and Maven on a machine that has neither, against a server on loopback. */
class DownloadTest {
    private static final String BARE_MACHINE =
            ". tools/setup/toolchain.sh; jdk_candidates() { :; }; maven_candidates() { :; }; ";
    private static final String USE_JDK = BARE_MACHINE + "find_jdk; \"$JAVA_HOME/bin/javac\"";

    @TempDir
    Path folder;

    private ScratchCheckout checkout;
    private HttpServer server;
    private final Semaphore requests = new Semaphore(0);
    private volatile byte[] archive = {};
    /** Each answer stops halfway until this completes, and then goes on or breaks off. */
    private volatile CompletableFuture<Boolean> sendsTheRest = CompletableFuture.completedFuture(true);

    @BeforeEach
    void serveAnArchive() throws IOException, NoSuchAlgorithmException {
        checkout = ScratchCheckout.with(folder, "tools/setup/toolchain.sh", "tools/setup/download");
        server = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/archive", this::answer);
        // The real JDK's address redirects too.
        server.createContext("/moved", exchange -> {
            exchange.getResponseHeaders().add("Location", "/archive");
            exchange.sendResponseHeaders(302, -1);
            exchange.close();
        });
        server.start();
        publish("bin");
    }

    @AfterEach
    void stopTheServer() {
        sendsTheRest.complete(false);
        server.stop(0);
    }

    @Test
    void whatIsMissingIsDownloadedOnce() {
        String useBoth = USE_JDK + "; find_maven; \"$maven\"";

        assertThat(checkout.run(useBoth).succeeded().lines()).containsExactly("fetched javac", "fetched mvn");
        assertThat(checkout.run(useBoth).succeeded().lines()).containsExactly("fetched javac", "fetched mvn");
        assertThat(requests.availablePermits()).isEqualTo(2);
    }

    @Test
    void aJdkThatIsPackedForMacOsIsFoundInsideItsBundle() throws IOException, NoSuchAlgorithmException {
        publish("Contents/Home/bin");

        assertThat(checkout.run(USE_JDK).succeeded().lines()).containsExactly("fetched javac");
    }

    @Test
    void theMachinesOwnToolsAreUsedOnlyIfTheirVersionsFit() throws IOException {
        assertThat(toolsUsedBeside("25.0.1", "3.8.7")).containsExactly("own javac", "Apache Maven 3.8.7");
        assertThat(requests.availablePermits()).isZero();
        assertThat(toolsUsedBeside("17.0.12", "3.6.3")).containsExactly("fetched javac", "fetched mvn");
        assertThat(toolsUsedBeside("26", "3.10.0")).containsExactly("fetched javac", "Apache Maven 3.10.0");
    }

    @Test
    void anArchiveWithTheWrongChecksumIsNotUnpacked() throws IOException {
        checkout.writeScript("top/bin/javac", "echo forged javac");
        archive = pack();

        checkout.run(USE_JDK).failedSaying("wrong checksum", "expected SHA-256", "needs a JDK 25");
        checkout.run(BARE_MACHINE + "find_maven").failedSaying("wrong checksum", "apt install maven");
        assertThat(folder.resolve(".tools")).isEmptyDirectory();
    }

    @Test
    void aDownloadThatBreaksOffLeavesNothing() {
        sendsTheRest = CompletableFuture.completedFuture(false);

        checkout.run(USE_JDK).failedSaying("failed, and nothing of it was kept", "adoptium.net");
        assertThat(folder.resolve(".tools")).isEmptyDirectory();
    }

    @Test
    void aDownloadThatIsKilledDoesNotSpoilTheNext() throws InterruptedException {
        sendsTheRest = new CompletableFuture<>();
        try (var _ = checkout.start("exec tools/setup/download maven")) {
            awaitRequests(1);
        }
        sendsTheRest.complete(false);
        sendsTheRest = CompletableFuture.completedFuture(true);

        assertThat(checkout.run(BARE_MACHINE + "find_maven; \"$maven\"")
                        .succeeded()
                        .lines())
                .containsExactly("fetched mvn");
    }

    @Test
    void downloadsThatRunTogetherLeaveOneCopy() throws IOException, InterruptedException {
        sendsTheRest = new CompletableFuture<>();
        List<TallyProcess> runs =
                Stream.generate(() -> checkout.start(USE_JDK)).limit(4).toList();
        awaitRequests(runs.size());
        sendsTheRest.complete(true);

        for (TallyProcess run : runs) {
            assertThat(run.finish().succeeded().lines()).containsExactly("fetched javac");
        }
        try (Stream<Path> files = Files.walk(folder.resolve(".tools"))) {
            assertThat(files.filter(file -> file.endsWith("javac"))).hasSize(1);
        }
    }

    @Test
    void aKindOfMachineWithoutAListedJdkIsToldHowToGetOne() throws IOException {
        checkout.write("tools/setup/downloads.txt", "");

        checkout.run(USE_JDK).failedSaying("lists no archive for jdk-", "TALLY_JAVA_HOME");
    }

    private List<String> toolsUsedBeside(String javaVersion, String mavenVersion) throws IOException {
        checkout.write("own/release", "JAVA_VERSION=\"" + javaVersion + "\"\n");
        checkout.writeScript("own/bin/javac", "echo own javac");
        checkout.writeScript("own/bin/mvn", "echo Apache Maven " + mavenVersion);
        return checkout.run(BARE_MACHINE + """
                        jdk_candidates() { echo own; }; maven_candidates() { echo own/bin/mvn; }
                        find_jdk; "$JAVA_HOME/bin/javac"; find_maven; "$maven"
                        """).succeeded().lines();
    }

    /** Serves one archive as both the JDK and Maven, and lists it with its checksum. */
    private void publish(String programs) throws IOException, NoSuchAlgorithmException {
        checkout.run("rm -rf top").succeeded();
        checkout.writeScript("top/" + programs + "/javac", "echo fetched javac");
        checkout.writeScript("top/" + programs + "/mvn", "echo fetched mvn");
        archive = pack();
        String entry = " %s http://127.0.0.1:%d/moved\n"
                .formatted(
                        HexFormat.of()
                                .formatHex(MessageDigest.getInstance("SHA-256").digest(archive)),
                        server.getAddress().getPort());
        String jdk = checkout.run("echo jdk-$(uname -s)-$(uname -m)").out().strip();
        checkout.write("tools/setup/downloads.txt", "maven" + entry + jdk + entry);
    }

    private byte[] pack() {
        return checkout.run("tar -czf - top").succeeded().outBytes();
    }

    private void answer(HttpExchange exchange) throws IOException {
        byte[] body = archive;
        CompletableFuture<Boolean> goesOn = sendsTheRest;
        int half = body.length / 2;
        try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body, 0, half);
            exchange.getResponseBody().flush();
            requests.release();
            if (goesOn.join()) {
                exchange.getResponseBody().write(body, half, body.length - half);
            }
        }
    }

    private void awaitRequests(int count) throws InterruptedException {
        assertThat(requests.tryAcquire(count, 2, TimeUnit.MINUTES)).isTrue();
    }
}
