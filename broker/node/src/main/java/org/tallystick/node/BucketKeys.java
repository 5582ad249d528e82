package org.tallystick.node;

import java.nio.file.Path;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.cold.objects.S3Objects;
import org.tallystick.config.ConfigException;
import org.tallystick.config.JsonFile;
import org.tallystick.config.JsonSection;
import org.tallystick.config.KeyFile;
import org.tallystick.node.logs.LogLimiter;

/** The keys of a bucket, as their file has them now. While that is of no use, the last good ones stay in force. Thread-safe. */
final class BucketKeys implements Supplier<S3Objects.Keys> {
    private static final Logger LOG = LoggerFactory.getLogger(BucketKeys.class);

    private final Path file;
    private volatile S3Objects.Keys lastGood;

    /** @throws ConfigException if the file is of no use */
    BucketKeys(Path file) {
        this.file = file;
        lastGood = read(file);
    }

    @Override
    public S3Objects.Keys get() {
        try {
            lastGood = read(file);
        } catch (ConfigException e) {
            LOG.warn(
                    LogLimiter.onceAPeriod("bucket-keys"), "The bucket's earlier keys stay in use. {}", e.getMessage());
        }
        return lastGood;
    }

    private static S3Objects.Keys read(Path file) {
        return JsonFile.read(
                KeyFile.requirePrivate(file),
                "file of the bucket's credentials",
                in -> new S3Objects.Keys(
                        key(in, "accessKey"),
                        key(in, "secretKey"),
                        in.has("sessionToken") ? key(in, "sessionToken") : null));
    }

    private static String key(JsonSection in, String name) {
        String key = in.text(name);
        if (key.isBlank()) {
            throw in.wrong(name, "is empty");
        }
        return key;
    }
}
