# Summing up many nodes

## tally status

With 143 groups it printed 1,156 lines. It now prints a row for each member and up to 20 unwell nodes, and groups with the same verdict share a line. With made-up answers of 980 nodes, 131 of them down, that is under 55 lines.
On real nodes it has been run with twelve.

A node that f or fewer accuse counts as well. Otherwise two liars could put all 980 on the list. The list begins with the groups that have the most unwell nodes, since one member's outage would else hide the group that is about to halt.
Up to 60 nodes the table stays as it was, for scripts.

## The console

A node knows only its group and the groups next to it, and holds no app's credential.

| Option | Why it lost or won |
|---|---|
| Pass health up the tree of groups | New messages between nodes, all the time, for a page that is seldom open |
| The browser asks each node | It reaches one port, through a tunnel, and its policy forbids other addresses. |
| One node asks the others' `/ready` while the page is open | Chosen. The operator has those addresses for Prometheus already. They are not in the roster, so they take a setting. |

## tally topic describe

Counters for each partition would have cost the replica's thread something for every batch, and been one node's word. Heads and checkpoints are certified, and nodes serve them already.
So the size is up to a minute old, and the rate takes two looks.
