/**
 * Certified batches after they have left the journal: in files sorted by partition and separated by retention, and the
 * index of those files. A file never changes and holds only certified data, so whatever a crash leaves here is true.
 */
package org.tallystick.storage.archive;
