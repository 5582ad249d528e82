# NEW-OPERATOR-5: a node that was far behind was shown as current

**How it showed.** It was what [NET-1](bug-net-1.md) had left. A node that fell seconds behind while it was in touch was not ready, but `tally status` and the metric `standing` called it current.
`TallystickNodeBehind` stayed silent until it lacked 10,000 batches.

**Cause.** Both showed the replica's standing, which says that it has caught up since it last got in touch.

**Fix.** Both show `catching up` while more than f peers are over 3 s ahead in any partition, by the count that `/ready` uses. `tally status` says in how many, and the count is the counter `partitions.far-behind`.

**What stays.** The standing that the node tells peers and clients, which is also the field `standing` of `status --json`, is unchanged. A node that is catching up in that sense leads nothing and serves nobody. Liars that lead can keep
two honest nodes behind in their own partitions, and must not thereby put them out of all others (P8). No client depends on that word: see `HomeThatIsFarBehindTest`.

**Tests.** `HealthSamplerTest#aNodeThatIsFarBehindIsNotShownAsCurrent` and `MaintenanceTextTest`, which fail if the replica's standing is shown as it is. `FarBehindTest` covers the count.

**Cost.** One more counter in a status report. That took the series to the limit that `OperationsTest` sets, so three of the JVM's, which were always 0, are no longer shown. `TallystickPartitionsLeaderless` is left to the other nodes while this one is far behind.

**Second reading.** By reading only: the table, the metric and the alert go by the same count, which takes more than f peers, so liars' word alone cannot raise it. No fault was found.
