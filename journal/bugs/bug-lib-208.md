# LIB-208: one overlong topic name crippled the whole client

**Found by** a model that tested the library on real processes and had not written it.

**How it showed.** After a send to a name of 250 characters, the client lost its connection every second.

**Cause.** It asked each connection a question that no node can decode.

**Fix.** A look-up of an impossible name fails at once with `NO_SUCH_TOPIC`. A null topic is refused by the call, and a call that throws within the engine fails its future.

**Tests.** `ImpossibleNameTest`.

**Cost.** None.
