package org.tallystick.cold;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A bucket of an S3-compatible server. All settings are explicit, so the library looks for none, and asks no other address. */
public final class S3Objects implements ObjectStore, AutoCloseable {
    private static final Duration CONNECTING = Duration.ofSeconds(5);
    private static final Duration SILENCE = Duration.ofSeconds(30);

    public record Settings(URI endpoint, String region, String bucket, String accessKey, String secretKey) {
        public Settings {
            if (!"https".equals(endpoint.getScheme()) && !"http".equals(endpoint.getScheme())) {
                throw new IllegalArgumentException("The endpoint of cold history must be an http or https address.");
            }
            if (Stream.of(region, bucket, accessKey, secretKey).anyMatch(String::isBlank)) {
                throw new IllegalArgumentException(
                        "Cold history needs a region, a bucket, an access key and a secret key. None has a default.");
            }
        }

        /** Without the keys. */
        @Override
        public String toString() {
            return "bucket " + bucket + " at " + endpoint;
        }
    }

    private interface Call<T> {
        T make() throws IOException;
    }

    private final Settings settings;
    private final S3Client client;

    public S3Objects(Settings settings) {
        this.settings = settings;
        client = clientFor(settings);
    }

    static S3Client clientFor(Settings settings) {
        return S3Client.builder()
                .endpointOverride(settings.endpoint)
                .region(Region.of(settings.region))
                .credentialsProvider(StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(settings.accessKey, settings.secretKey)))
                // The mode "auto", which the environment could choose, asks a metadata address.
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(
                        all -> all.defaultProfileFile(ProfileFile.aggregator().build()))
                // Some servers refuse the library's own checksums. Every object is read back anyway.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(s3 -> s3.pathStyleAccessEnabled(true).chunkedEncodingEnabled(false))
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .proxyConfiguration(proxy -> proxy.useEnvironmentVariablesValues(false))
                        .connectionTimeout(CONNECTING)
                        .socketTimeout(SILENCE))
                .build();
    }

    @Override
    public void put(String key, byte[] bytes) throws IOException {
        var _ = call(() ->
                client.putObject(request -> request.bucket(settings.bucket).key(key), RequestBody.fromBytes(bytes)));
    }

    @Override
    public Optional<byte[]> get(String key, int maxBytes) throws IOException {
        return call(() -> {
            try (InputStream in =
                    client.getObject(request -> request.bucket(settings.bucket).key(key))) {
                return Optional.of(ObjectStore.readAtMost(in, key, maxBytes));
            } catch (NoSuchKeyException none) {
                return Optional.empty();
            }
        });
    }

    @Override
    public List<String> list(String folder, String after, int limit) throws IOException {
        // A page may be shorter than was asked for, even if more follow.
        return call(() -> client
                .listObjectsV2Paginator(request -> request.bucket(settings.bucket)
                        .prefix(folder)
                        .delimiter("/")
                        .startAfter(after)
                        .maxKeys(limit))
                .contents()
                .stream()
                .map(S3Object::key)
                .limit(limit)
                .toList());
    }

    @Override
    public void delete(String key) throws IOException {
        var _ = call(() ->
                client.deleteObject(request -> request.bucket(settings.bucket).key(key)));
    }

    private <T> T call(Call<T> call) throws IOException {
        try {
            return call.make();
        } catch (SdkException | UncheckedIOException e) {
            throw new IOException("The " + settings + " failed: " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
