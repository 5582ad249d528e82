package org.tallystick.ledger.roster;

import org.tallystick.ledger.crypto.PublicKeys;

/** One member's node in one group. */
public record NodeEntry(PublicKeys keys, Address peerAddress, Address clientAddress) {}
