/** The journal's files: their stamp, frames and records, and how they are written, read back and repaired. */
package org.tallystick.storage.journal;
