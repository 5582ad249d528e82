/** The workload file, as described in {@code workloads/README.md}, and its parser. */
package org.tallystick.bench.workload;
