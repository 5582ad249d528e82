/** Hashes, Merkle trees, signatures and tags. The primitives all come from libraries. */
package org.tallystick.ledger.crypto;
