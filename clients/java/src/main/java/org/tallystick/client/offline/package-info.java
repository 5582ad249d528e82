/** Checks receipts, exports and evidence with nothing but the roster, by the rules of docs/reference/formats.md. */
package org.tallystick.client.offline;
