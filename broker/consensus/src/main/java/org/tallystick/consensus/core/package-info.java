/**
 * The safety core: ordering, locks, view changes, checkpoints, amnesia and epochs. It imports nothing from the heuristics around
 * it. They drive it through {@link org.tallystick.consensus.core.Core}, and all other public methods here only read.
 *
 * <p>Read {@link org.tallystick.consensus.core.Partition} for the state and its transitions, then {@code Ordering} for the normal
 * case and {@code ViewChanges} for a change of leader.
 */
package org.tallystick.consensus.core;
