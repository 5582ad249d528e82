# Introducing new apps

## The problem

While 17,200 clients started, a running client's p99 rose from 20 ms to about 200. The target is twice the calm figure. Every node must check a new app's credential and agree on a key with it, and did so when the first slice came.
The relay or proposal that carried it waited meanwhile, with everybody else's slices, and so did all that followed on that lane.

## Options

| Option | Result |
|---|---|
| Admit only so many handshakes a second | Not built. A client that is not greeted within a second dials another member, so a queue would multiply the handshakes. |
| Hold a new app's first slice at its home | Not built. It would smooth the work, but leave it in the lanes. |
| **The home names the app to its peers at the handshake** | Chosen. The app needs two more round trips before it publishes, and the nodes use that time on a thread of their own. |
| The same, with that thread and the handshakes' at nice 10 | Tried from outside. The gain is within the noise, and after a restart those threads are the urgent ones. |

An `Introduction` is a hint. Each node checks the credential itself, takes only the sender's own member's apps, and at most 500 a second for each member. What is dropped is checked at the first slice, as before.
It lies outside `NodeAssembly`, so the simulator sends none.

## What it gains

`./tally bench crowd` on an idle machine of 32 cores, one run each, all with the start cache.

| | Before | Introduced | And nice 10 |
|---|---|---|---|
| The running client's p99 before the crowd, ms | 20 | 17 | 22 |
| The same meanwhile, ms | 193 | 51 | 46 |
| All served, s | 13.8 | 14.9 | 16.2 |
| CPU of the nodes, s | 139 | 154 | 165 |
| CPU of the clients, s | 145 | 151 | 162 |

That is three times the calm p99, and still misses the target. A node's one young collection in that time took 32 ms. The price is that every node also checks apps that only read.
