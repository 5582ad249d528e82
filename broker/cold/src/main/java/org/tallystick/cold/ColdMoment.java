package org.tallystick.cold;

/**
 * When a step is taken.
 *
 * @param millis by a clock that never goes back, and starts at 0 or above
 */
record ColdMoment(long millis, long dateMillis, boolean isShortOfSpace) {
    /** What that clock showed at a batch's time. A time that lies ahead counts as now. */
    long at(long batchMillis) {
        return millis - Math.max(0, dateMillis - batchMillis);
    }
}
