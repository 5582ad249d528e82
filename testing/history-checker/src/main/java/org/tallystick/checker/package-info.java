/**
 * Judges a recorded history against the promises. It was written from the documents alone and depends on no other
 * module, so a mistake in the system cannot hide behind the same mistake here.
 *
 * <p>Each load process writes one file through a {@link org.tallystick.checker.history.Recorder}. Afterwards {@link
 * org.tallystick.checker.HistoryChecker} reads all the files and returns a {@link org.tallystick.checker.HistoryVerdict}.
 */
package org.tallystick.checker;
