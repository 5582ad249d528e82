/** Decides when a publisher's messages are sent and sent again. {@code verify.Sequencer} decides what became of them. */
package org.tallystick.client.engine.publish;
