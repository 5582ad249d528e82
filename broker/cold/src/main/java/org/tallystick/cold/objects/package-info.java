/** Object stores: a bucket of an S3-compatible server, or a folder. */
package org.tallystick.cold.objects;
