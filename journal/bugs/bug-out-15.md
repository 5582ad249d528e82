# OUT-15: a node kept its mark in its container, and said nothing

**Found by** a model that tried other systems' bug reports on the product and had not written it.

**How it showed.** Each member mounted its volume at the data folder, so the mark lay in the container. After one clean restart of all containers, publishing was halted.

**Cause.** Only a note in the guide guarded the default.

**Fix.** `MarkPlace` refuses a mark on tmpfs or an overlay, at a start, in `--check` and in `doctor`, unless the data lies on one too, as in tests and benchmarks. If the default would be refused and the configuration's folder lasts, the mark goes there, where the mark of a report already does.

**What was weighed.** A warning would be read after the halt. A refusal alone would stop nodes that have a good place at hand. The choice goes by file systems and not by permissions, so that a command run by another user finds the same mark.

**Limits.** A container whose own layer is on btrfs or ZFS, or a volume that is deleted with its pod, looks like any disk.

**Test.** `MarkPlaceTest`.
