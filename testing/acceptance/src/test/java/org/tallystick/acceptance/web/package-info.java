/** The parts that are written in TypeScript: the second verifier, and the console in a real browser. */
package org.tallystick.acceptance.web;
