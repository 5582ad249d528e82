package org.tallystick.cold;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.tallystick.cold.objects.S3Objects;

/** A real MinIO server on loopback, with its update checks off, and with one bucket. */
public final class MinioServer implements AutoCloseable {
    public static final String USER = "tallystick-test";
    public static final String SECRET = "a secret for this test only";
    public static final String REGION = "us-east-1";
    public static final String BUCKET = "first";

    public final URI endpoint;
    final Path drive;

    private final Process process;

    public MinioServer(Path folder) throws IOException, InterruptedException {
        Process setup = new ProcessBuilder("../../tools/setup/minio")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String program = new String(setup.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        if (setup.waitFor() != 0) {
            throw new IOException("MinIO could not be installed.");
        }
        try (var free = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
            endpoint = URI.create("http://127.0.0.1:" + free.getLocalPort());
        }
        drive = Files.createDirectories(folder).resolve("data");
        var command = new ProcessBuilder(
                program, "server", "--quiet", "--address", endpoint.getAuthority(), drive.toString());
        command.environment().clear();
        command.environment()
                .putAll(Map.of(
                        "HOME",
                        folder.toString(),
                        "MINIO_ROOT_USER",
                        USER,
                        "MINIO_ROOT_PASSWORD",
                        SECRET,
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_CALLHOME_ENABLE",
                        "off",
                        "MINIO_BROWSER",
                        "off"));
        process = command.redirectErrorStream(true)
                .redirectOutput(folder.resolve("log").toFile())
                .start();
        try (var client = new S3Objects(settings(BUCKET, SECRET))) {
            for (int tries = 0; ; tries++) {
                try {
                    client.createBucket();
                    return;
                } catch (IOException notYet) {
                    if (!process.isAlive() || tries == 100) {
                        close();
                        throw new IOException(Files.readString(folder.resolve("log")), notYet);
                    }
                    Thread.sleep(200);
                }
            }
        }
    }

    S3Objects.Settings settings(String bucket, String secret) {
        return new S3Objects.Settings(endpoint, REGION, bucket, () -> new S3Objects.Keys(USER, secret));
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
