/**
 * Merges what the parts of a run recorded into one report. What was offered is worked out again from the seed, not taken
 * from the generators, so a message that was never sent, for whatever reason, counts as failed.
 */
package org.tallystick.bench.report;
