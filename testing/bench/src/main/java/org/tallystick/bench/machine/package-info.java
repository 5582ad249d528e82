/** What Linux tells about processes, disks and the machine, and the handling of child processes. */
package org.tallystick.bench.machine;
