/**
 * What the runner needs from a broker, so that one load can be run against Tallystick and against its peers.
 *
 * <p>A {@link org.tallystick.bench.broker.BenchTarget} keeps all its state in a folder. The parts of a run are separate
 * processes, perhaps on separate machines, that each have a copy of that folder.
 */
package org.tallystick.bench.broker;
