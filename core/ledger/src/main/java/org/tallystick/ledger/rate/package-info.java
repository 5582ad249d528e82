/** The rate limiter that every module shares. */
package org.tallystick.ledger.rate;
