/**
 * A node's durable memory. {@link org.tallystick.storage.Store} is the way in; {@code docs/reference/storage.md} has the formats
 * and the argument for recovery.
 */
package org.tallystick.storage;
