package org.tallystick.bench.folder;

/**
 * @param waitedSeconds how long a thread was ready to run, and had no core
 * @param runs how often it was given a core, which is about how often it was woken
 */
public record ThreadUse(double cpuSeconds, double waitedSeconds, double runs) {
    public ThreadUse plus(ThreadUse other) {
        return new ThreadUse(cpuSeconds + other.cpuSeconds, waitedSeconds + other.waitedSeconds, runs + other.runs);
    }

    public ThreadUse times(double factor) {
        return new ThreadUse(factor * cpuSeconds, factor * waitedSeconds, factor * runs);
    }
}
