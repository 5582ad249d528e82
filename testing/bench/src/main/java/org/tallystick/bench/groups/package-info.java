/** {@code tally bench groups}: very many groups on one machine, run by the commands that their operators would type. */
package org.tallystick.bench.groups;
