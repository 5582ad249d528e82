# CORE-301, CORE-303: a change of the size stopped nodes that were running well

**Found by** a model that had not written the code, on real processes. OPS-301 and OPS-302 are the same bugs.

**How it showed.** At an enactment, nodes whose passphrase had been typed closed their ports and asked for it again, and nothing was acknowledged for 45 s. Four founders on one host with small heaps all exited with code 2 when a member on another host was admitted.

**Cause.** A resize starts each group anew within its process, and `GroupRun` treated that as a first start. It read `node.json`, the keys, the secret, the seal and the bucket's credentials, and applied every refusal, at a moment that other members had chosen.

**Fix.** `GroupRun` keeps the configuration that it ran with, and `NodeConfig.under` puts it under the later roster with no file read. The opened keys, the secret's passphrase, the store's settings and the looked-up addresses to listen on are part of it. That also covers a candidate that gets its seat, and a leaver's farewell.
The files are read again only when the roster changes this very node. If such a start fails all the same, as when another program takes a port in the moment in which it is free, the group tries again every second.
Too little heap or too few files are a warning from the seat's approval on.

**Options.** To cache only the passphrase would have left a half-edited `node.json` and the other refusals. To resize a replica in place would end the restart altogether, but the safety argument rests on one size for a replica's life.

**Cost and limits.** An edit of `node.json` no longer takes effect at a resize. A change of the node's own addresses still opens its key file again.

**Test.** `RunningNodeInAResizeTest` for a leave, and `AdmissionWithAMemberDownTest` for a seat.
