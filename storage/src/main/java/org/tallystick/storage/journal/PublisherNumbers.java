package org.tallystick.storage.journal;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.PublisherId;

/**
 * Numbers publishers in the order first certified, so that each ID is held and saved once for all partitions and batches.
 * A replay of the journal gives the same numbers, each before the first frame that uses it.
 *
 * <p>One thread at a time assigns numbers. Any thread may look them up.
 */
public final class PublisherNumbers {
    public static final int UNKNOWN = -1;

    private final Map<PublisherId, Integer> numbers = new ConcurrentHashMap<>();
    private volatile PublisherId[] byNumber = new PublisherId[16];
    private volatile int count;

    /** By hash, the number last found. The map costs several cache misses, twice for each slice. A guess is checked, so races do no harm. */
    private final int[] guesses = new int[1 << 16];

    public int assign(PublisherId publisher) {
        int number = find(publisher);
        if (number == UNKNOWN) {
            number = count;
            if (number == byNumber.length) {
                byNumber = Arrays.copyOf(byNumber, 2 * number);
            }
            byNumber[number] = publisher;
            count = number + 1;
            numbers.put(publisher, number);
        }
        return number;
    }

    public int find(PublisherId publisher) {
        int slot = publisher.hashCode() & (guesses.length - 1);
        int guess = guesses[slot];
        if (guess < count && publisher.equals(byNumber[guess])) {
            return guess;
        }
        Integer number = numbers.get(publisher);
        if (number == null) {
            return UNKNOWN;
        }
        guesses[slot] = number;
        return number;
    }

    public PublisherId named(long number) {
        MalformedException.require(number >= 0 && number < count, "no publisher has that number");
        return byNumber[(int) number];
    }

    public List<PublisherId> all() {
        int known = count;
        return List.of(Arrays.copyOf(byNumber, known));
    }
}
