package org.tallystick.storage.journal;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.PublisherId;

/**
 * Numbers apps in the order first certified, so that the journal need not spell out an app's name and keys in every slice. Each
 * app is stood for by its first publisher ID. A replay of the journal gives the same numbers, each before the first frame that
 * uses it.
 *
 * <p>Kept segments may use a number for ever, so none is given back. Each member gets only so many, and its later apps are spelt out.
 *
 * <p>One thread at a time assigns numbers. Any thread may look them up.
 */
public final class AppNumbers {
    public static final int UNKNOWN = -1;

    static final int MAX_PER_MEMBER = 4096;

    private final Map<Long, Integer> numbers = new ConcurrentHashMap<>();
    private final int[] countsByMember = new int[1 << Byte.SIZE];
    private volatile PublisherId[] byNumber = new PublisherId[16];
    private volatile int count;

    /** By hash, the number last found. The map costs several cache misses, twice for each slice. A guess is checked, so races do no harm. */
    private final int[] guesses = new int[1 << 16];

    public void assign(PublisherId publisher) {
        int member = publisher.rowKey().member();
        if (countsByMember[member] < MAX_PER_MEMBER && !numbers.containsKey(hashOf(publisher))) {
            int number = count;
            if (number == byNumber.length) {
                byNumber = Arrays.copyOf(byNumber, 2 * number);
            }
            byNumber[number] = publisher;
            count = number + 1;
            countsByMember[member]++;
            numbers.put(hashOf(publisher), number);
        }
    }

    /** The same for all of an app's IDs. */
    static long hashOf(PublisherId publisher) {
        return publisher.rowKey().name() ^ publisher.rowKey().signer();
    }

    public int find(PublisherId publisher) {
        long hash = hashOf(publisher);
        int slot = (int) hash & (guesses.length - 1);
        int guess = guesses[slot];
        if (guess < count && publisher.hasAppOf(byNumber[guess])) {
            return guess;
        }
        Integer number = numbers.get(hash);
        if (number == null || !publisher.hasAppOf(byNumber[number])) {
            return UNKNOWN;
        }
        guesses[slot] = number;
        return number;
    }

    /** Some ID of the app with this number. */
    public PublisherId named(long number) {
        MalformedException.require(number >= 0 && number < count, "no app has that number");
        return byNumber[(int) number];
    }

    public List<PublisherId> all() {
        int known = count;
        return List.of(Arrays.copyOf(byNumber, known));
    }
}
