package org.tallystick.client.engine.time;

/**
 * How long to bear with a member. It doubles each time it runs out, and is restored after a calm spell. So when the fault
 * lies elsewhere, and moving does not help, the client soon stops moving.
 */
public final class DoublingTimeout {
    private static final int MAX_DOUBLINGS = 3;
    private static final long CALM_MICROS = 20 * Scheduler.SECONDS;

    private final Scheduler scheduler;
    private final long baseMicros;
    private int doublings;
    private long ranOutAtMicros;

    public DoublingTimeout(Scheduler scheduler, long baseMicros) {
        this.scheduler = scheduler;
        this.baseMicros = baseMicros;
    }

    public long micros() {
        return stretch(baseMicros);
    }

    /** For a patience whose base changes. */
    public long stretch(long micros) {
        if (scheduler.now() - ranOutAtMicros > CALM_MICROS + (baseMicros << doublings)) {
            doublings = 0;
        }
        return micros << doublings;
    }

    public void ranOut() {
        doublings = Math.min(MAX_DOUBLINGS, doublings + 1);
        ranOutAtMicros = scheduler.now();
    }
}
