package org.tallystick.node;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.ColdSettings;
import org.tallystick.cold.ColdStore;
import org.tallystick.cold.objects.FolderObjects;
import org.tallystick.cold.objects.GuardedObjects;
import org.tallystick.cold.objects.ObjectStore;
import org.tallystick.cold.objects.S3Objects;
import org.tallystick.cold.segment.Seal;
import org.tallystick.config.AtomicFile;
import org.tallystick.config.JsonSection;
import org.tallystick.config.KeyFile;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;

/** The section "cold" of a node's configuration, read and checked. It has not been near the object store yet. */
public final class ColdConfig {
    private static final int MAX_SECONDS = 366 * 86_400;

    private final Supplier<ObjectStore> objects;
    private final Seal seal;
    private final ColdSettings settings;

    private ColdConfig(Supplier<ObjectStore> objects, Seal seal, ColdSettings settings) {
        this.objects = objects;
        this.seal = seal;
        this.settings = settings;
    }

    public ColdStore open() {
        return new ColdStore(objects.get(), seal, settings);
    }

    /** Writes a new secret for "cold.seal". */
    public static void writeSeal(Path file) throws IOException {
        byte[] key = new byte[Seal.KEY_BYTES];
        new SecureRandom().nextBytes(key);
        AtomicFile.write(
                file, (HexFormat.of().formatHex(key) + "\n").getBytes(StandardCharsets.UTF_8), AtomicFile.FOR_OWNER);
    }

    /** @param unpackers see {@link ColdSettings} */
    static ColdConfig parse(JsonSection in, Path dataFolder, int unpackers) {
        Supplier<ObjectStore> objects = storeIn(in, dataFolder);
        var keys = new ArrayList<>(List.of(sealIn(in, "seal")));
        if (in.has("formerSeal")) {
            keys.add(sealIn(in, "formerSeal"));
        }
        ColdSettings usual = ColdSettings.DEFAULT;
        var settings = new ColdSettings(
                millis(in, "keepSeconds", usual.keepMillis()),
                millis(in, "uploadSeconds", usual.uploadMillis()),
                Limits.KIB
                        * in.integer(
                                "segmentKib", 16, usual.segmentBytes() / Limits.KIB, usual.segmentBytes() / Limits.KIB),
                millis(in, "auditSeconds", usual.auditMillis()),
                (long) Limits.MIB * in.integer("cacheMib", 8, 1 << 20, (int) (usual.cacheBytes() / Limits.MIB)),
                unpackers);
        return new ColdConfig(objects, new Seal(keys), settings);
    }

    /** The store alone, which is all that a mirror needs. */
    public static Supplier<ObjectStore> storeIn(JsonSection in, @Nullable Path dataFolder) {
        if (in.has("folder") == in.has("endpoint")) {
            throw in.wrong("endpoint", "or \"cold.folder\" must say where the history goes, and not both");
        }
        Supplier<ObjectStore> store = in.has("folder") ? folderIn(in, dataFolder) : bucketIn(in);
        return () -> new GuardedObjects(store.get(), GuardedObjects.DEADLINE);
    }

    private static long millis(JsonSection in, String name, long usualMillis) {
        return 1000L * in.integer(name, 1, MAX_SECONDS, (int) (usualMillis / 1000));
    }

    private static Supplier<ObjectStore> folderIn(JsonSection in, @Nullable Path dataFolder) {
        Path folder = in.path("folder");
        if (dataFolder != null && folder.startsWith(dataFolder)) {
            throw in.wrong("folder", "lies in the data folder, and would be lost with it");
        }
        return () -> new FolderObjects(folder);
    }

    private static Supplier<ObjectStore> bucketIn(JsonSection in) {
        var keys = new BucketKeys(in.path("credentials"));
        try {
            var settings =
                    new S3Objects.Settings(new URI(in.text("endpoint")), in.text("region"), in.text("bucket"), keys);
            return () -> new S3Objects(settings);
        } catch (URISyntaxException e) {
            throw in.wrong("endpoint", "must be an address such as https://s3.example.org");
        } catch (IllegalArgumentException e) {
            throw new MalformedException(String.valueOf(e.getMessage()));
        }
    }

    private static byte[] sealIn(JsonSection in, String name) {
        Path file = KeyFile.requirePrivate(in.path(name));
        String advice = ". For a new store, make it with: (umask 077; openssl rand -hex 32 > " + file + ")";
        try {
            String digits = Files.readString(file, StandardCharsets.ISO_8859_1).strip();
            if (!digits.matches("\\p{XDigit}{" + 2 * Seal.KEY_BYTES + "}")) {
                throw in.wrong(name, "must name a file of 64 hexadecimal digits" + advice);
            }
            return HexFormat.of().parseHex(digits);
        } catch (IOException e) {
            throw in.wrong(name, "names a file that cannot be read. If the store is in use, put its key back" + advice);
        }
    }
}
