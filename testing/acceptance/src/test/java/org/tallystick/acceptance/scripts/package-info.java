/** Tests of the scripts that fetch the toolchain and run the tests. */
package org.tallystick.acceptance.scripts;
