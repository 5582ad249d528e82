package org.tallystick.cold.objects;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** A bucket of an S3-compatible server. All settings are explicit, so the library looks for none, and asks no other address. */
public final class S3Objects implements ObjectStore {
    private static final Duration CONNECTING = Duration.ofSeconds(5);
    private static final Duration SILENCE = Duration.ofSeconds(15);

    private static final int KEYS_PER_PAGE = 1000;
    private static final int PARTIAL_CONTENT = 206;
    private static final int RANGE_NOT_SATISFIABLE = 416;

    /** A timeout, too many requests, and a store or a gateway before it that is unavailable. */
    private static final Set<Integer> TRY_LATER = Set.of(408, 429, 502, 503, 504);

    /** With this code, and the status 503, MinIO says that too few of its drives can supply the object. */
    private static final String NO_SOUND_COPY = "SlowDownRead";

    static {
        // The JDK keeps five idle connections to a server, and has no other setting. Every further reader would shake
        // hands for each request.
        System.getProperties().putIfAbsent("http.maxConnections", String.valueOf(GuardedObjects.MAX_CALLS));
    }

    /** @param sessionToken null unless they are temporary */
    public record Keys(
            String accessKey, String secretKey, @Nullable String sessionToken) {
        public Keys(String accessKey, String secretKey) {
            this(accessKey, secretKey, null);
        }

        @Override
        public String toString() {
            return "the keys of a bucket";
        }
    }

    /** @param keys is asked at each request, so that new ones need no restart */
    public record Settings(URI endpoint, String region, String bucket, Supplier<Keys> keys) {
        public Settings {
            if (!String.valueOf(endpoint.getScheme()).matches("https?")
                    || endpoint.getHost() == null
                    || endpoint.getUserInfo() != null) {
                throw new IllegalArgumentException(
                        "the endpoint of cold history must be an address such as https://s3.example.org");
            }
            if (region.isBlank() || bucket.isBlank()) {
                throw new IllegalArgumentException(
                        "cold history needs a region and a bucket, and neither has a default");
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

    private static S3Client clientFor(Settings settings) {
        return S3Client.builder()
                .endpointOverride(settings.endpoint)
                .region(Region.of(settings.region))
                .credentialsProvider(() -> {
                    Keys keys = settings.keys.get();
                    return keys.sessionToken == null
                            ? AwsBasicCredentials.create(keys.accessKey, keys.secretKey)
                            : AwsSessionCredentials.create(keys.accessKey, keys.secretKey, keys.sessionToken);
                })
                // The mode "auto", which the environment could choose, asks a metadata address.
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(
                        all -> all.defaultProfileFile(ProfileFile.aggregator().build())
                                .addExecutionInterceptor(new PageLimit())
                                .retryStrategy(retries -> retries.maxAttempts(2)))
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

    /** For tests and benchmarks. A node never makes its bucket, so that a wrong name is an error and not an empty store. */
    public void createBucket() throws IOException {
        var _ = call(() -> client.createBucket(request -> request.bucket(settings.bucket)));
    }

    /** A bucket with Object Lock takes no object without a checksum, and this is the one that every server knows. */
    @Override
    public void put(String key, byte[] bytes) throws IOException {
        var _ = call(() -> client.putObject(
                request -> request.bucket(settings.bucket).key(key).contentMD5(Md5Utils.md5AsBase64(bytes)),
                RequestBody.fromContentProvider(
                        () -> new ByteArrayInputStream(bytes), bytes.length, "application/octet-stream")));
    }

    @Override
    public Optional<byte[]> get(String key, int from, int length) throws IOException {
        return call(() -> {
            String range = "bytes=" + from + "-" + (from + (long) length - 1);
            try (var in = client.getObject(
                    request -> request.bucket(settings.bucket).key(key).range(range))) {
                Long stated = in.response().contentLength();
                if (stated == null
                        || stated < 0
                        || stated > length
                        || (in.response().contentRange() == null
                                && in.response().sdkHttpResponse().statusCode() != PARTIAL_CONTENT)) {
                    in.abort();
                    throw new IOException("The " + settings + " does not serve parts of objects");
                }
                return Optional.of(ObjectBytes.read(in, stated.intValue()));
            } catch (NoSuchKeyException none) {
                return Optional.empty();
            } catch (S3Exception e) {
                if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
                    return Optional.of(new byte[0]);
                }
                throw e;
            }
        });
    }

    @Override
    public List<String> list(String folder, String after, int limit) throws IOException {
        return list(folder, after, limit, page -> page.contents().stream().map(S3Object::key));
    }

    @Override
    public List<String> folders(String folder, int limit) throws IOException {
        return list(
                folder,
                folder,
                limit,
                page -> page.commonPrefixes().stream()
                        .map(CommonPrefix::prefix)
                        .map(prefix -> prefix.substring(folder.length(), prefix.length() - 1)));
    }

    private List<String> list(
            String folder, String after, int limit, Function<ListObjectsV2Response, Stream<String>> entries)
            throws IOException {
        var keys = new ArrayList<String>();
        var request = ListObjectsV2Request.builder()
                .bucket(settings.bucket)
                .prefix(folder)
                .delimiter("/")
                .startAfter(after)
                .maxKeys(Math.min(limit, KEYS_PER_PAGE));
        // A page may be shorter than was asked for, even if more follow.
        for (boolean hasMore = true; hasMore && keys.size() < limit; ) {
            ListObjectsV2Response page = call(() -> client.listObjectsV2(request.build()));
            // The library reads any other page, such as a proxy's, as a listing in which nothing is set.
            if (page.isTruncated() == null || (page.isTruncated() && page.nextContinuationToken() == null)) {
                throw new IOException("The " + settings + " has answered with something other than a listing");
            }
            entries.apply(page).limit(limit - keys.size()).forEach(keys::add);
            hasMore = page.isTruncated();
            request.continuationToken(page.nextContinuationToken());
        }
        return keys;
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
            String text = "The " + settings + " failed: " + e.getMessage();
            throw e instanceof S3Exception answer && asksToTryLater(answer)
                    ? new BusyStoreException(text, e)
                    : new IOException(text, e);
        }
    }

    private static boolean asksToTryLater(S3Exception answer) {
        String code = answer.awsErrorDetails() == null
                ? null
                : answer.awsErrorDetails().errorCode();
        return !NO_SOUND_COPY.equals(code)
                && (TRY_LATER.contains(answer.statusCode()) || answer.isThrottlingException());
    }

    @Override
    public void close() {
        client.close();
    }

    @Override
    public String toString() {
        return settings.toString();
    }

    /** The library keeps the whole of a listing or of an error on the heap, so one without an end would stop the node. */
    private static final class PageLimit implements ExecutionInterceptor {
        /** Several times a full listing. */
        private static final int MAX_BYTES = 4 << 20;

        @Override
        public Optional<InputStream> modifyHttpResponseContent(
                Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
            if (context.request() instanceof GetObjectRequest
                    && context.httpResponse().isSuccessful()) {
                return context.responseBody();
            }
            return context.responseBody().map(body -> {
                try (body) {
                    byte[] page = body.readNBytes(MAX_BYTES);
                    if (page.length == MAX_BYTES) {
                        throw new IOException("The store's answer is too long");
                    }
                    return new ByteArrayInputStream(page);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }
}
