package org.tallystick.storage.journal;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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

    static final int MAX_PER_MEMBER = 4096;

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

    private final Map<Long, Integer> numbers = new ConcurrentHashMap<>();
    private final int[] countsByMember = new int[1 << Byte.SIZE];
    private volatile App[] byNumber = new App[16];
    private volatile int count;

    /** By hash, the number last found. The map costs several cache misses, twice for each slice. A guess is checked, so races do no harm. */
    private final int[] guesses = new int[1 << 16];

    public void assign(App app) {
        int member = app.publisher().rowKey().member();
        if (countsByMember[member] < MAX_PER_MEMBER && !numbers.containsKey(app.hash())) {
            int number = count;
            if (number == byNumber.length) {
                byNumber = Arrays.copyOf(byNumber, 2 * number);
            }
            byNumber[number] = app;
            count = number + 1;
            countsByMember[member]++;
            numbers.put(app.hash(), number);
        }
    }

    public int find(App app) {
        long hash = app.hash();
        int slot = (int) hash & (guesses.length - 1);
        int guess = guesses[slot];
        if (guess < count && app.isSameAs(byNumber[guess])) {
            return guess;
        }
        Integer number = numbers.get(hash);
        if (number == null || !app.isSameAs(byNumber[number])) {
            return UNKNOWN;
        }
        guesses[slot] = number;
        return number;
    }

    public App named(long number) {
        MalformedException.require(number >= 0 && number < count, "no app has that number");
        return byNumber[(int) number];
    }

    public List<App> all() {
        int known = count;
        return List.of(Arrays.copyOf(byNumber, known));
    }
}
