package org.tallystick.cold;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.cold.MinioServer.SECRET;
import static org.tallystick.cold.MinioServer.USER;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.cold.objects.BusyStoreException;
import org.tallystick.cold.objects.ObjectStore;
import org.tallystick.cold.objects.S3Objects;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Against a real MinIO server. */
@Tag("slow")
class ColdMinioTest extends ColdHistoryContract {
    private static MinioServer server;
    private static int buckets;

    @BeforeAll
    static void startServer(@TempDir Path folder) throws IOException, InterruptedException {
        server = new MinioServer(folder);
    }

    @AfterAll
    static void stopServer() {
        server.close();
    }

    @Override
    ObjectStore emptyStore(Path scratch) throws IOException {
        var store = new S3Objects(server.settings("bucket-" + buckets++, SECRET));
        store.createBucket();
        return store;
    }

    @Test
    void aWrongSecretOrBucketIsAnErrorThatNamesTheStoreAndNoKey() {
        for (var wrong :
                List.of(server.settings("first", "another secret"), server.settings("no-such-bucket", SECRET))) {
            try (var store = new S3Objects(wrong)) {
                assertThatThrownBy(() -> store.get("a/b", 0, 1))
                        .isInstanceOf(IOException.class)
                        .hasMessageContaining(wrong.bucket())
                        .hasMessageNotContaining(wrong.keys().get().secretKey());
            }
        }
    }

    /** OUT-20. Every version is locked for a day, so the store only hides what the node replaces or deletes. */
    @Test
    void aLockedBucketWorksWithTemporaryCredentials() throws IOException, InterruptedException {
        try (S3Client owner = S3Client.builder()
                .endpointOverride(server.endpoint)
                .region(Region.US_EAST_1)
                .credentialsProvider(() -> AwsBasicCredentials.create(USER, SECRET))
                .defaultsMode(DefaultsMode.STANDARD)
                .forcePathStyle(true)
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .proxyConfiguration(proxy -> proxy.useEnvironmentVariablesValues(false)))
                .build()) {
            owner.createBucket(request -> request.bucket("locked").objectLockEnabledForBucket(true));
            owner.putObjectLockConfiguration(request -> request.bucket("locked")
                    .objectLockConfiguration(lock -> lock.objectLockEnabled("Enabled")
                            .rule(rule -> rule.defaultRetention(
                                    kept -> kept.mode("COMPLIANCE").days(1)))));
        }
        S3Objects.Keys temporary = assumeRole();
        var keys = new AtomicReference<>(temporary);
        try (var store = new S3Objects(new S3Objects.Settings(server.endpoint, "us-east-1", "locked", keys::get))) {
            store.put("a/gone", new byte[1]);
            store.put("a/kept", new byte[] {1});
            store.put("a/kept", new byte[] {2});
            store.delete("a/gone");

            assertThat(store.list("a/", "a/", 1)).containsExactly("a/kept");
            assertThat(store.get("a/kept", 0, 1).orElseThrow()).containsExactly(2);
            assertThat(store.get("a/gone", 0, 1)).isEmpty();

            keys.set(new S3Objects.Keys(temporary.accessKey(), temporary.secretKey()));
            assertThatThrownBy(() -> store.get("a/kept", 0, 1)).isInstanceOf(IOException.class);
        }
    }

    private static S3Objects.Keys assumeRole() throws IOException, InterruptedException {
        Process curl = new ProcessBuilder(
                        "curl",
                        "--silent",
                        "--noproxy",
                        "*",
                        "--aws-sigv4",
                        "aws:amz:us-east-1:sts",
                        "--user",
                        USER + ":" + SECRET,
                        "--data",
                        "Action=AssumeRole&Version=2011-06-15&DurationSeconds=900",
                        server.endpoint + "/")
                .start();
        String answer = new String(curl.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(curl.waitFor()).isZero();
        assertThat(answer).contains("<SessionToken>");
        UnaryOperator<String> field = name -> answer.replaceAll("(?s).*<" + name + ">([^<]*)<.*", "$1");
        return new S3Objects.Keys(
                field.apply("AccessKeyId"), field.apply("SecretAccessKey"), field.apply("SessionToken"));
    }

    /** OUT-19. */
    @Test
    void anObjectThatHasRottedOnTheServersDriveIsNotTakenForThrottled() throws IOException {
        byte[] bytes = new byte[1 << 20];
        new Random(1).nextBytes(bytes);
        try (var store = new S3Objects(server.settings("first", SECRET))) {
            store.put("rotten", bytes);
            try (Stream<Path> files = Files.walk(server.drive.resolve("first/rotten"))) {
                Path part = files.filter(file -> file.endsWith("part.1"))
                        .findFirst()
                        .orElseThrow();
                byte[] stored = Files.readAllBytes(part);
                stored[1000] ^= 1;
                Files.write(part, stored);
            }

            assertThatThrownBy(() -> store.get("rotten", 0, bytes.length))
                    .isInstanceOf(IOException.class)
                    .isNotInstanceOf(BusyStoreException.class);
        }
    }
}
