/** The keys of encrypted topics, as apps and nodes both write, judge and open them. docs/reference/encryption.md has the rules. */
package org.tallystick.config.grants;
