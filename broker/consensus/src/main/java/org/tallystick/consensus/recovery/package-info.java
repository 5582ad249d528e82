/** The offline steps of a recovery beyond f: a stopped node's report, the plan that follows from the reports, and its enactment. */
package org.tallystick.consensus.recovery;
