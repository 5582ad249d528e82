package org.tallystick.checker.history;

/** The first byte of each event in a file. */
enum EventKind {
    SENT,
    ACKNOWLEDGED,
    FAILED,
    ABANDONED,
    RECEIPT,
    SUBSCRIBED,
    ACCEPTED,
    GAP_REPORTED,
    READ_BACK,
    READ_BACK_GAP,
    FAULT,
    ENDED,
    GIVEN_UP,
    ORIGIN,
    ATTRIBUTED
}
