# What the new promises cost

Publisher IDs that expire, shares, credentials in the log and open blocks all touch the way of a message. We measured their sum, and not each alone.

`./tally bench workloads/peak.yaml --scale 0.08 --share-verification` ran on one otherwise idle machine of 32 cores, with old (8f196f6) and new (f4a0c31) in turn. Every run acknowledged all 1,463,473 messages, with no violation and no
change of leader. The host took much of the CPU during the third pair.

| | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| Delivery p50, ms | 20.9 | 21.5 | 20.2 | 21.4 | 33.8 | 30.6 |
| Delivery p99, ms | 31.7 | 35.1 | 28.9 | 35.1 | 68.6 | 97.8 |
| Brokers' CPU, s | 943 | 967 | 891 | 953 | 1,009 | 1,027 |
| A member's memory, MB | 1,818 | 1,865 | 1,821 | 1,869 | 1,812 | 1,884 |
| A member's disk, MB | 2,055 | 2,266 | 2,069 | 2,270 | 2,068 | 2,523 |

The new code was slower at p99 in every pair, by 11%, 21% and 43%. It used 2 to 7% more CPU, 3 to 4% more memory and 10 to 22% more disk. We have not found which change costs the delay. The benchmark's
publishers use named IDs, so these runs include no renewal.
