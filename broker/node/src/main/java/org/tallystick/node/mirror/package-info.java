/** A mirror, which serves old batches from a member's object store. It is no replica: it has no vote and no disk, and its word never counts. */
package org.tallystick.node.mirror;
