/** Fetches what this replica lacks from its peers, and answers them in turn. The core checks all that it is given. */
package org.tallystick.consensus.catchup;
