# What the bug fixes since e5fc271fd cost

## peak.yaml at a tenth of its rate

`./tally bench workloads/peak.yaml --scale 0.1` ran on one machine of 32 cores, with seven nodes and all the workload's clients. Commits e5fc271fd and d323291cd took turns. Later fixes are not in these runs.
Neither had a start cache. A first try had ended when `tally cache` failed there on e5fc271fd, for a reason that was not seen.

| Run | Commit | Messages for a broker's CPU second | Clients' CPU for a message | p99 of delivery |
|---|---|---|---|---|
| 1 | e5fc271fd | 2,123 | 637 us | 21.4 s |
| 2 | d323291cd | 2,250 | 613 us | 17.2 s |
| 3 | e5fc271fd | 2,226 | 754 us | 8.8 s |
| 4 | d323291cd | 2,302 | 812 us | 6.3 s |
| 5 | e5fc271fd | 2,324 | 600 us | 24.8 s |
| 6 | d323291cd | 2,178 | 659 us | 23.9 s |

In every run all 1,829,822 messages were acknowledged and delivered, and the checker found no violation, with read-back.
The runs show no cost in CPU beyond their noise. A member allocated 8,390 to 8,708 bytes for a message, against 7,854 to 8,238 before.
The machine was overloaded in all six, and the generator was a bottleneck, so the delays say nothing about either commit.

The same command ran later with b682edf9e, which has all but the last few fixes, on another machine of 32 cores.

| Run | Commit | Messages for a broker's CPU second | Clients' CPU for a message | p99 of delivery |
|---|---|---|---|---|
| 1 | e5fc271fd | 1,981 | 724 us | 8.8 s |
| 2 | b682edf9e | 2,120 | 724 us | 19.5 s |
| 3 | e5fc271fd | 2,259 | 798 us | 9.6 s |
| 4 | b682edf9e | 2,259 | 813 us | 7.3 s |
| 5 | e5fc271fd | 2,254 | 820 us | 7.5 s |
| 6 | b682edf9e | 2,288 | 824 us | 7.5 s |

Again all messages were acknowledged and delivered, with no violation and no cost in CPU beyond the noise. A member allocated 8,400 to 8,625 bytes for a message, against 7,885 to 8,494.

## Seeds

On b3ef4ba81, 12 of the 400 mixed seeds from 52001000 failed.

| Seeds | What broke |
|---|---|
| 52001028, 52001064, 52001077, 52001079, 52001086, 52001101, 52001295, 52001392 | A publisher was falsely told that it was fenced. |
| 52001012, 52001364, 52001370 | A client called an honest member a liar, because an ID had not expired by a checkpoint. |
| 52001111 | A node did not mend its cold history. |
