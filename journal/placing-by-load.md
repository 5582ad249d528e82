# Placing by load

## The problem

A topic went to the group with the fewest partitions, though the busiest of the peak workload's 400 topics has 15% of its messages.

## Who chooses

The governance log cannot, since load is not in it. So a command may name its groups, and `tally topic create` chooses them. A member gets only one group's share of partitions in each that it names, or it could fill one group with its shares of all.
The library does not choose by itself: that takes a connection to every node, and apps create their topics at each start.

The study proposed the certified sizes in checkpoints. Those need the right to read every topic, and 6,000 quorums. The median of a group's own counters needs neither, and two liars cannot move it beyond what honest nodes say.

## By what

This is a calculation, and no run of the system. 400 topics with Zipf's weights are created in a random order, and a group's bytes are taken to follow its messages. The figure is the busiest group's load over the mean, as the mean of 200 orders.

| Groups | A topic's load shows | By partitions | By load alone | By the shares of messages, bytes and partitions |
|---|---|---|---|---|
| 4 | before the next is created | 1.46 | 1.14 | 1.20 |
| 4 | after every 40 topics | 1.46 | 1.30 | 1.25 |
| 8 | before the next is created | 2.04 | 1.58 | 1.59 |
| 8 | after every 40 topics | 2.04 | 1.99 | 1.68 |

Load alone sends all topics that are created in a row to one group, so the sum of the shares was chosen. No rule can foresee which topic will be the busy one. That takes `--spread`, or [growing it](growing-a-topic.md) into other groups.
