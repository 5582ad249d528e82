/**
 * The benchmark of a long history: one member's folder is filled through the real store, a real node serves it, and one
 * subscriber verifies all of it. Seven copies would not fit one disk.
 */
package org.tallystick.bench.backlog;
