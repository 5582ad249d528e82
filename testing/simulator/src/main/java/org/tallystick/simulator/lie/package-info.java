/** Members that hold real keys and run the real code, but change, add to and withhold what it says. */
package org.tallystick.simulator.lie;
