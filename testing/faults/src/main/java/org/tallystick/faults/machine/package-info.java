/** Bad luck rather than bad faith: frozen processes, power cuts, slow disks and long cables. */
package org.tallystick.faults.machine;
