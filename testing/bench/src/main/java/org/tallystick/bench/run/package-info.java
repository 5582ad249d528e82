/** The commands. Each part of a run is one of them, and a run on one machine starts those same commands itself. */
package org.tallystick.bench.run;
