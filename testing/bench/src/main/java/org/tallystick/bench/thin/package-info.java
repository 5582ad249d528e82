/**
 * What {@code tools/thin-bench} runs: real nodes on cores of their own, under clients so thin that one machine can offer the whole peak.
 * Every app has its own credential, TLS connection and tags. They verify nothing, never move, and send again only what is refused. So this
 * measures nodes, and judges no promise.
 */
package org.tallystick.bench.thin;
