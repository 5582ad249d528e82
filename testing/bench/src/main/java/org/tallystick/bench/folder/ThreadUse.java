package org.tallystick.bench.folder;

/** @param runs how often a thread was given a core, which is about how often it was woken */
public record ThreadUse(double cpuSeconds, double runs) {
    public ThreadUse plus(ThreadUse other) {
        return new ThreadUse(cpuSeconds + other.cpuSeconds, runs + other.runs);
    }
}
