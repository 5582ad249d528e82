/**
 * Tests of the promises P1 to P7 on real node processes, written from the documents and the public APIs alone.
 *
 * <p>Each test is a {@link org.tallystick.acceptance.promises.RecordedExchange}: all that its clients send and get back is
 * recorded, every honest member is read back alone at the end, and the independent checker judges the record. So each
 * test checks P1 to P6 for every message, whatever else it asserts.
 */
package org.tallystick.acceptance.promises;
