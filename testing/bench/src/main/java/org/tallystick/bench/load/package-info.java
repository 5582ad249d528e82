/** One load process: its share of the publishers and subscribers, driven open loop, and the record of what they saw. */
package org.tallystick.bench.load;
