# Injecting faults into real processes

**Problem.** A workload applies eleven faults to real nodes, overlapping, and must say how often each really took effect.
It has to work without privileges, and without a lie in the shipped node. `faults` runs the real node under another
main class, with a filter at each seam of `Interceptors`. With no faults, or only `pause` and `wipe`, it runs the shipped main.

The options below were weighed on paper. Only the figures given were measured.

**Steering: a mapped file, not a control port.** A port cannot be reached while its node is frozen or dead, and counts
fetched over it die with the process. Each member has one small file that the runner and the node both map. A switch holds
across a restart, and a count survives SIGKILL.

**`crash`.** SIGKILL loses nothing, because the page cache belongs to the kernel.

| Option | Verdict |
|---|---|
| Keep writes in the process until their sync | Copies every byte and needs an overlay for reads. A node under load is nearly always inside a sync, and those bytes would survive. |
| A device or file system that drops writes | Needs privileges. |
| Write through, list each write in a mapped file until its sync returns, and undo the list after the kill | Chosen. No copy, and it also loses a sync that was under way. |

The index needs nothing, as it has no write-ahead log. `AccidentsOnProcessesTest` finds a message in a member's files during a slow
sync, crashes the member, and finds it gone. Torn sectors and lost renames are left to the simulator.

**`rtt_ms`.** The kernel here has no netem. A TCP relay takes two more files for each connection, which the subscribers'
links to other members alone would push past the limit of 20,000, and copies all replication twice more. So the sender
holds each message back, in order within its lane. A client's site is the member that issued its credential, and a new
connection is charged three round trips. The first design gave each site its own addresses, and this made them needless.

What it does not model: TCP's window and slow start. `isolate` likewise drops messages, where a real cut would deliver some
of them late. With the filters in place a delivery is encoded once for each subscriber, and under `rtt_ms` a broadcast once
for each peer, so such runs overstate the brokers' CPU by an amount that was not measured.

**`equivocate`.** The rival of a batch is one millisecond later and has its publishers in another order, so it is valid.
It and the split of the honest members follow from the proposal alone. Two liars so back the same rival before the same
side with no channel between them. Every two seconds the larger side changes, so that the rival can win too.

**`spam`: a wrong guess.** The first version sent bad signatures on every lane all the time. A node reads one frame in
200 ms from a lane that has carried one, so the flood queued behind itself: 50 s after a 12 s fault the victims were still
rejecting it, and the well-signed demands, which are the dangerous part, hardly arrived. Sending them in bursts changed
nothing, as the penalty is for each frame. Now bad signatures come in waves, and after each the spammer hangs up.

**A fault can fail to fire.** A client shuns a proven liar for an hour. In one run with 42 subscribers, `stale` came after
30 s of `tamper` by the same members, found no reader left, and was reported as never having taken effect.

## One-way cuts, and starving a process

`cut` drops messages where `mute` does, in the sender's interceptor, so no connection closes and no privilege is needed.

`starve` has to slow the whole process, collector and network threads included, so no interceptor will do. A control group would, but
only root may make one. `CpuThrottle` instead reads the process's CPU clock each millisecond, and holds it with SIGSTOP while it is ahead
of its share. That has two costs. Stopping and waking a JVM of 59 idle threads took 1.3 ms of its CPU, which counts against the share,
so the fault errs on the hard side. And a woken node works on every core that it finds until the next reading, so its stops grow with
the machine: on 32 busy cores they were 150 ms long. `fired` counts the stops, so a report shows how long they were. A node that had used
0.76 cores got 0.26 at `percent: 35`.
