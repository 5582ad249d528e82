/**
 * The project's performance targets: runs them by name, keeps one line for each run, judges the lines and plots them.
 * They are called goals here, because a target is the kind of broker that a run measures.
 */
package org.tallystick.bench.goals;
