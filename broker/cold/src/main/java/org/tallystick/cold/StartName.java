package org.tallystick.cold;

import java.util.regex.Pattern;
import org.tallystick.storage.Store;

/** Names the trim points in an object store. They sort by time first, since a quiet log may never reach a lost branch's heights. */
final class StartName {
    static final Pattern FORM = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}-[0-9a-f]{4}");

    private StartName() {}

    static String of(long timeMillis, long height, int recovery) {
        return "%016x-%016x-%04x".formatted(timeMillis, height, recovery);
    }

    static String ofOwn(Store store, int partition) {
        return of(
                store.localLog().startMillis(partition),
                store.startHeight(partition),
                store.localLog().branch(partition).recovery());
    }
}
