# OPS-701: a store that was only away was called damaged

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** A member's cold folder was unmounted. Both audits called its history damaged, and the alert for a damaged disk fired. It also fired for the refill of an empty store.

**Cause.** One exception stood for bad bytes and for bytes that could not be looked at, and every caller took it for the first.

**Fix.** The exception says which it is. For an outage, clients get `UNAVAILABLE`, the audit says what it could not check, and no counter of damage rises. A refill of cold history is no repair of the disk.

**Cost.** A subscriber asks such a member again for about 2 s before it goes to another.

**Test.** `StoreOutageTest.readersAreNotToldOfDamage`.
