package org.tallystick.faults.control;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** What can be done to a member. Each constant says what counts as having fired once. */
public enum Fault {
    /** SIGSTOP, then SIGCONT. Fires once for each process that the kernel shows as stopped. */
    PAUSE,
    /** SIGKILL, which loses the unsynced writes, then a restart. Fires once for each process killed. */
    CRASH,
    /** SIGKILL and the loss of the data folder, then a restart. Fires once for each folder that held data. */
    WIPE,
    /** SIGTERM, then a restart, which waits until it has stopped. Fires once for each process asked to stop. */
    RESTART,
    /** Traffic with the members that are not listed vanishes. Fires for each message lost. */
    ISOLATE,
    /** What they send to the members that are not listed vanishes, but they still hear all. Fires for each message lost. */
    MUTE,
    /** What they send to certain members vanishes, but they still hear those. Fires for each message lost. */
    CUT,
    /** They get only a share of the CPU that they used in the ten seconds before. Fires each time that one is held up. */
    STARVE,
    /** Their proposals vanish, and all else arrives. Fires for each one lost. */
    LOSE_PROPOSALS,
    /** Each MiB of history that they send to a peer takes so many milliseconds on the way. Fires for each answer. */
    SLOW_HISTORY,
    /** Fires for each sync made slower. */
    SLOW_DISK,
    /** Their date is so many milliseconds ahead. Fires for each reading of it. */
    CLOCK_AHEAD,
    /** Fires for each proposal held back from a peer. */
    DRAG,
    /** Fires for each slice ignored because its app belongs to the next member. */
    CENSOR,
    /** Fires for each rival proposal, and for each envelope of rival votes sent to a peer. */
    EQUIVOCATE,
    /** Fires for each message of the flood. */
    SPAM,
    /** Fires for each answer to a client or a peer that was changed, forged or left out. */
    TAMPER,
    /** Fires for each answer to a reader, or to a peer that is catching up, from which news was removed. */
    STALE,
    /** Fires for each slice of a rogue app that was sent with a bad signature, under tags that only some members accept. */
    PARTIAL_TAGS,
    /** Fires for each relay or proposal that was sent to a peer without its tags. */
    STRIP_TAGS,
    /** Fires for each message of a flood of bad signatures that never pauses. */
    FORGE,
    /** Fires for each proposal with a slice that this member had refused as forbidden. */
    SMUGGLE,
    /** Fires for each status in which the member says that it votes and that nothing waits. */
    FEIGN_HEALTH,
    /** Fires for each status in which the member says that all is broken, and accuses everybody. */
    FEIGN_TROUBLE,
    /** Fires for each heartbeat that accuses and misses all others, and each notice to a client that its member is missed. */
    SLANDER,
    /** They send heartbeats, which say that they vote, but no votes. Fires for each envelope kept from a peer. */
    WITHHOLD_VOTES,
    /** Another program takes turns with them on each of their cores, in bursts of so many milliseconds. Fires for each member. */
    HOG;

    /** The fault that a workload's {@code do} names. */
    public static Fault named(String name) {
        for (Fault fault : values()) {
            if (fault.label().equals(name)) {
                return fault;
            }
        }
        throw new IllegalArgumentException("There is no fault called '" + name + "'. Use one of: "
                + Arrays.stream(values()).map(Fault::label).collect(Collectors.joining(", ")) + ".");
    }

    /** Its name in a workload. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean takesMillis() {
        return this == SLOW_DISK || this == SLOW_HISTORY || this == CLOCK_AHEAD || this == DRAG || this == HOG;
    }

    /** True if the member breaks the protocol, so that what it says afterwards proves nothing. */
    public boolean isLie() {
        return switch (this) {
            case PAUSE, CRASH, WIPE, RESTART, ISOLATE, MUTE, CUT, STARVE, LOSE_PROPOSALS -> false;
            case SLOW_HISTORY, SLOW_DISK, CLOCK_AHEAD, HOG -> false;
            case DRAG, CENSOR, EQUIVOCATE, SPAM, TAMPER, STALE, PARTIAL_TAGS, STRIP_TAGS, FORGE, SMUGGLE -> true;
            case FEIGN_HEALTH, FEIGN_TROUBLE, SLANDER, WITHHOLD_VOTES -> true;
        };
    }
}
