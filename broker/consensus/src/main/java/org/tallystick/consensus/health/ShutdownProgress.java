package org.tallystick.consensus.health;

/** How far a replica that is about to stop has come. */
public enum ShutdownProgress {
    HANDING_OVER,
    /** Nobody will wait for it as a leader. */
    HANDED_OVER,
    /** Nothing is gained by staying: it is not current, or no quorum will be left without it. */
    POINTLESS
}
