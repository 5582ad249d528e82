/** The keys of encrypted topics: whose to believe, how an owner hands them out, and how a reader gets them. It asks no node. */
package org.tallystick.client.engine.keys;
