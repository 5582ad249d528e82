/**
 * The replica: many PBFT instances that share signatures, syncs and timers. Start at {@link org.tallystick.consensus.Replica},
 * which assembles these packages. Each uses only those that are listed after it.
 *
 * <pre>
 * intake, catchup, evidence, health   the heuristics: when to do what
 * core, rules                         safety: what may be signed, and what may be logged
 * recovery, inspect                   work away from the replica's thread: offline recovery, and checks of signatures
 * env, durable, message               what the node provides, what is stored, and what is sent
 * </pre>
 */
package org.tallystick.consensus;
