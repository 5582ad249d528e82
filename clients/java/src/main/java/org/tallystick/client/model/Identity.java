package org.tallystick.client.model;

import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Roster;

/** Who the client is, and the roster, which is all that it trusts. */
public record Identity(Roster roster, Credential credential, PrivateKeys keys) {}
