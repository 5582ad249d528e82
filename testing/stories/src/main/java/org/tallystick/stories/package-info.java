/** The stories, the targets that each must meet, and the command that plays one. */
package org.tallystick.stories;
