/** What a partition holds: records, in slices, in hash-chained batches. */
package org.tallystick.ledger.log;
