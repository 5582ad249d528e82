/** Founds an exchange in a folder, and runs its nodes as processes on this machine: for development, tests and benchmarks. */
package org.tallystick.node.local;
