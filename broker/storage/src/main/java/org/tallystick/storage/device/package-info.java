/** What the store needs of the machine, as two small interfaces, and their real implementations. */
package org.tallystick.storage.device;
