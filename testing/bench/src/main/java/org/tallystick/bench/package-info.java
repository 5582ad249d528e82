/**
 * Test code: the workload runner. A {@code workload} becomes a {@code schedule}; {@code host} runs a {@code broker}'s nodes
 * and their faults while {@code load} runs its clients; both write to a {@code folder}, from which {@code report} merges
 * the results. {@code run} holds the commands that start each part.
 */
package org.tallystick.bench;
