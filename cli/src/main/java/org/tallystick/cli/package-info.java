/** The {@code tally} command. Results go to stdout, progress and errors to stderr. It exits 1 on failure, 2 on misuse. */
package org.tallystick.cli;
