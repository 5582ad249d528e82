/** Reading and writing bytes, with every bound checked. */
package org.tallystick.ledger.codec;
