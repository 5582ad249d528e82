# KC-1: a group that has moved from Kafka can skip its unread records

**Who found it.** A model that [ran MirrorMaker](../kafkas-toolbox.md).

**How it showed.** A group with Kafka's default `latest` passed 500 unread records.

**Cause.** MirrorMaker copies no offset for a group that is far behind, so the group looks new.

**State.** It is open, and no fix has been tried. Nothing that reaches the gateway tells such a group from a new one. The move itself would have to set the missing offsets.
