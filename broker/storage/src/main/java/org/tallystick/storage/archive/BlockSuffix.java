package org.tallystick.storage.archive;

import org.tallystick.ledger.codec.ByteWriter;

/** A block without its trimmed batches, encoded as a block of its own. The certificate at its end covers it as before. */
record BlockSuffix(BlockStart start, int batchCount, int batchBytes, ByteWriter bytes) {}
