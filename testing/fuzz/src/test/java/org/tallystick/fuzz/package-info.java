/**
 * Coverage-guided fuzzing of all that reads bytes from a network or a disk. {@link org.tallystick.fuzz.FuzzTarget} lists the
 * targets, and {@code tools/fuzz} runs them.
 */
package org.tallystick.fuzz;
