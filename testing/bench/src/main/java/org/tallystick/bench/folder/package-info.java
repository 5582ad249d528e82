/**
 * The files through which the parts of a run work together. No part talks to another directly, so the same parts serve
 * one machine, where they share a folder, and several, where the folder is copied out and the results copied back.
 */
package org.tallystick.bench.folder;
