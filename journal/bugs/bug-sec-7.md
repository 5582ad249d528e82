# SEC-7: one damaged TLS record left a link open and deaf, and got an honest member called MISBEHAVED

**How it showed.** It was also found as OPS-4 and OPS-5. After one flipped bit the connection dropped all frames until 18 KiB had piled up. Then
`tally status` named the sender as a liar.

**Cause.** BoringSSL reports a bad record only in the result of `unwrap`, and `TlsRecordReader` asked the engine instead. The failure that came at
last was classed as MALFORMED, which a node charges to its peer, though nobody had authenticated those bytes.

**Fix.** The reader follows the result, and so fails at once. On an open connection a failure of TLS, or of the node's own code, is a broken
connection, which blames nobody.

**Siblings.** A damaged length is not noticed until the record is whole, so it deafened a quiet link with either TLS. A record that stays unfinished
for four times the limit for a handshake now ends the connection.

**Test.** `DamagedRecordTest`, with both kinds of TLS, and `DamagedLinksTest` on real nodes.

**Cost.** A line that cannot carry one record of 16 KiB in 20 s between nodes, or 40 s to a client, loses its connection.

**Second reading.** With either half of the fix taken out, `DamagedRecordTest` fails. By reading, a paused connection is not timed out, and a peer is blamed only for a MALFORMED close of an open connection.

A third reproducer, `RepeatedPacketTest`, is not kept, and no run of it on the fix is recorded.
