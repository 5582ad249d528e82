# Rows for a member's apps, without a vote

In an exchange of over 512 partitions a member had 64 publisher IDs in a partition, and one credential 32. A default publisher drew a new ID every 7.5 minutes, and each counted for 17. So 30 processes of one service worked until their first renewal,
and then 94% of their messages failed. Consumer groups failed from a member's 215th app, and a member has about 2,100. Only a quorum could raise a budget. The rules are now in [protocol.md](../docs/reference/protocol.md#publisher-ids).

## One row for a lasting publisher

| Option | Verdict |
|---|---|
| Keep the predecessor's row, and do not count it. | It doubles what liars can hold in every partition. |
| Number on across the renewal. | If the row has expired meanwhile, the renewal's first slice is a gap, and holds up its publisher until it expires in turn. |
| A field in the slice that names the predecessor. | The row must go on refusing the predecessor, so it needs that name too. |
| Renewals with one hash, and the expiry where it was in the key. | Each renewal moves a row within its member's array, of up to 590 KB, and an app can renew with every slice. |
| **The expiry as the key's last word.** | Chosen. A takeover changes one word in place, and a row is as large as before. A bit that level 1 refused marks such an ID, since apps that date their own IDs may use one instance twice. |

The row proves how far its present ID came. It does not keep the predecessor's last number. A publisher moves on only when it waits for none of the predecessor's slices, so it never needs that proof. And with a renewal at half the life,
the row has usually changed hands twice before a checkpoint could give it. What matters is that the predecessor is never proven absent, so the verifier refuses such a proof.

The first draft allowed one ID for a row in each batch. An app could then have queued 500 renewals, all of which were next in line, and an honest leader would have been timed for 500 batches. A batch may now hold them in rising order.

## Further rows

| Option | Verdict |
|---|---|
| A larger flat budget. | Two liars would hold 8 times as many rows in 50,000 partitions. |
| One pool that partitions draw on as rows are made. | Whether a batch is valid would depend on other partitions' logs, on which replicas do not agree at any moment. |
| A motion of the member's authority. | The first sign would be failing messages, and the authority's key is kept offline. |
| **A command that the library logs by itself, out of a fixed stock.** | Chosen. Two liars' stocks add 0.31 GB, at 600 bytes a row with all copies. |

Rows cannot be moved to another topic. The governance log does not know which are in use, and named IDs stay, so a liar would fill one topic after another.

The client cannot see under which budget it was refused. So it doubles a budget only if it is still refused 1 to 3 s after it first saw that budget. In the simulator 200 processes that start at once end with 512 rows, which is the least power of two that fits.
A group that cannot hear the governance log goes on refusing. In the first version its refused publishers then doubled their way to 8,192 rows, for good (`RowsInACutOffGroupTest`). The client now first asks a following group's nodes how much of that log they have.

`RenewedRowsTest` renews a full budget for three days against the rules alone. `ManyPublishersTest` runs 200 real publishers through two renewals, and 2,200 apps with two named IDs each, on simulated time.
