package org.tallystick.storage.journal;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;

/**
 * Numbers apps in the order first certified, so that the journal need not spell out an app's name, keys and credential in every
 * slice. An app under a renewed credential gets another number. A replay of the journal gives the same numbers, each before the
 * first frame that uses it.
 *
 * <p>Kept segments may use a number for ever, so none is given back. Each member gets only so many, and its later apps are spelt out.
 *
 * <p>One thread at a time assigns numbers. Any thread may look them up.
 */
public final class AppNumbers {
    public static final int UNKNOWN = -1;

    public static final int MAX_PER_MEMBER = 4096;

    /** @param publisher any of the app's IDs */
    public record App(PublisherId publisher, Signature issuerSignature) implements Encodable {
        public static App of(Slice slice) {
            return new App(slice.header().publisher(), slice.issuerSignature());
        }

        /** The same for all of an app's IDs, and on every machine. */
        long hash() {
            return publisher.rowKey().name() ^ publisher.signer() ^ issuerSignature.hashCode();
        }

        private boolean isSameAs(App other) {
            return publisher.hasAppOf(other.publisher) && issuerSignature.equals(other.issuerSignature);
        }

        public static App read(ByteReader in) {
            return new App(PublisherId.read(in), Signature.read(in));
        }

        @Override
        public void write(ByteWriter out) {
            out.put(publisher).put(issuerSignature);
        }
    }

    /**
     * @param hashCodeOfApp what a batch's checksum covers in place of the app
     * @param credential as a slice holds it
     */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Numbered(int number, App app, int hashCodeOfApp, byte[] credential) {
        /** One of the app's IDs. Making one takes several hashes, so it is better found. */
        PublisherId publisher(long instance, long expiresAtMillis) {
            PublisherId first = app.publisher();
            if (first.instance() == instance && first.expiresAtMillis() == expiresAtMillis) {
                return first;
            }
            var id = new ByteWriter(first.sizeBytes());
            first.writeApp(id);
            return ByteReader.decode(id.i64(instance).i64(expiresAtMillis).array(), PublisherId::read);
        }
    }

    private final Map<Long, Numbered> byHash = new ConcurrentHashMap<>();
    private final int[] countsByMember = new int[1 << Byte.SIZE];
    private volatile Numbered[] byNumber = new Numbered[16];
    private volatile int count;

    /**
     * Those last found, each in one of two places. The map costs about ten cache misses. An entry is immutable and is
     * checked, so races do no harm.
     */
    private final @Nullable Numbered[] recent = new Numbered[1 << 16];

    public void assign(App app) {
        int member = app.publisher().rowKey().member();
        if (countsByMember[member] < MAX_PER_MEMBER && !byHash.containsKey(app.hash())) {
            var credential = new ByteWriter();
            app.publisher().writeApp(credential);
            credential.put(app.issuerSignature());
            var numbered = new Numbered(count, app, Long.hashCode(app.hash()), credential.toArray());
            if (numbered.number == byNumber.length) {
                byNumber = Arrays.copyOf(byNumber, 2 * numbered.number);
            }
            byNumber[numbered.number] = numbered;
            count = numbered.number + 1;
            countsByMember[member]++;
            byHash.put(app.hash(), numbered);
        }
    }

    public int find(App app) {
        Numbered known = byHash.get(app.hash());
        return known != null && app.isSameAs(known.app) ? known.number : UNKNOWN;
    }

    @Nullable
    Numbered find(Slice slice) {
        int slot = slice.credentialHashCode() & (recent.length - 1);
        for (int other = 0; other < 2; other++) {
            Numbered guess = recent[slot ^ other];
            if (guess != null && slice.hasCredential(guess.credential)) {
                return guess;
            }
        }
        int number = find(App.of(slice));
        if (number == UNKNOWN) {
            return null;
        }
        Numbered found = named(number);
        recent[recent[slot] == null || recent[slot ^ 1] != null ? slot : slot ^ 1] = found;
        return found;
    }

    /** Only brings what {@link #find(Slice)} needs into the processor's cache. The result means nothing. */
    int prefetch(int credentialHashCode) {
        Numbered guess = recent[credentialHashCode & (recent.length - 1)];
        return guess == null
                ? 0
                : guess.credential[0]
                        + guess.credential[guess.credential.length / 2]
                        + guess.credential[guess.credential.length - 1];
    }

    Numbered named(long number) {
        MalformedException.require(number >= 0 && number < count, "no app has that number");
        return byNumber[(int) number];
    }

    public List<App> all() {
        int known = count;
        return Arrays.stream(byNumber, 0, known).map(Numbered::app).toList();
    }
}
