/**
 * A second verifier of receipts, written from docs/reference/formats.md and docs/guides/client.md. It uses Bouncy Castle's Ed25519 and
 * the JDK's SHA-256, and none of the client's code.
 */
package org.tallystick.checker.receipt;
