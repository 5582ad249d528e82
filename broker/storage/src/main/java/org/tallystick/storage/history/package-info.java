/** Reading the certified log, wherever its blocks lie; and finding and repairing damage to it. */
package org.tallystick.storage.history;
