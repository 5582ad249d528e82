/**
 * Turns a workload into clients and messages. Everything here is a pure function of the workload and its scales, so
 * every process of a run, and the report after it, can work out the same schedule without talking to the others.
 */
package org.tallystick.bench.schedule;
