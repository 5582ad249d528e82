package org.tallystick.consensus.rules;

import java.util.ArrayDeque;

/** The governance height that this replica has held for so long that an honest leader has it too. */
public final class SettledHeight {
    private record Learned(long at, long height) {}

    private final long graceMicros;
    private final ArrayDeque<Learned> recent = new ArrayDeque<>();
    private long settled;

    public SettledHeight(long graceMicros, long settled) {
        this.graceMicros = graceMicros;
        this.settled = settled;
    }

    public void onLearned(long height, long now) {
        settled = at(now);
        recent.add(new Learned(now, height));
    }

    public long at(long now) {
        while (!recent.isEmpty() && now - recent.getFirst().at() > graceMicros) {
            settled = recent.removeFirst().height();
        }
        return settled;
    }
}
