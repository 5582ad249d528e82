/**
 * Decides what the client believes. Every receipt, message and gap that an application gets is made here, from a proof that
 * was checked here. This package knows no timer, connection or choice of member, so a mistake in those can delay a client
 * but cannot make it accept what is false.
 *
 * <ul>
 *   <li>P1 and P4, acknowledgements and exactly once: {@link org.tallystick.client.engine.verify.Sequencer}.
 *   <li>P2 and P3, deliveries and gaps: {@link org.tallystick.client.engine.verify.Cursor}.
 *   <li>P10, the topic that a receipt names: {@link org.tallystick.client.engine.verify.ReceiptFactory}.
 * </ul>
 *
 * <p>Other packages pass on what members send, unchecked. What has been checked leaves as a type that only this package can
 * construct, such as {@link org.tallystick.client.engine.verify.VerifiedRange}.
 * Receipts, messages and gaps are the exception. Their constructors are public, and {@code EngineArchitectureTest}
 * keeps the rest of the engine from calling them.
 */
package org.tallystick.client.engine.verify;
