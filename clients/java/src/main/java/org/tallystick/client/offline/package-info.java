/** Checks receipts, exports and evidence with nothing but the roster, by the rules of docs/reference/protocol.md, part 8. */
package org.tallystick.client.offline;
