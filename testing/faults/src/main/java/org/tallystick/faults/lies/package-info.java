/**
 * Every lie that a member or its apps can tell. The simulator and the faulty node process both run this code, each as a {@link
 * org.tallystick.faults.lies.LiarHost}. It takes all time and chance from that host, so a seed replays it.
 */
package org.tallystick.faults.lies;
