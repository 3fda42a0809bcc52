# Sockets and threads

## The problem

Reading a call from a socket and writing its reply costs far more than ordering it, so the server must add nothing to
those two system calls, and must let batches form without a timer.

## Turns

The node and each relay want one turn after each batch of input. Netty's usual event loop has tail tasks for that, but
they have to be queued again for every iteration, and it logs what a task throws and carries on, which a replica must
never do. `ManualIoEventLoop` lets us own the loop: poll, run tasks, take turns. We chose it from reading the two; only
this one was built. Ticks are scheduled tasks, and a relay schedules one only while it has calls pending.

Links were first gathered and flushed after the node's turn. That was dropped before it ran: the node already makes one
packet per link and turn, and it sends before it starts background work, which a later flush would have undone.

## Two nodes that dial each other at once

Keeping both connections, one for each direction, is simplest, but then no acknowledgement can ride on a reply. Instead
nothing is sent on a connection until its greeting is answered, so the loser can be closed without loss. It costs one
round trip when a link opens. A greeting that finds the link open cannot tell a restarted peer from a late loser, so the
new connection takes over only when a packet comes on it.

## Half-received frames

A frame gets its whole array as soon as its length is known, so every byte is copied once and no two frames can each
hold half of what they need. The first version had one allowance and one queue. By its arithmetic, a hundred stalled
16 MiB frames on a 512 MiB heap would have held up a 256 KiB call for about a minute, so frames up to 1 MiB now skip the
queue and have a quarter of the allowance to themselves.

## Figures

On one shared 32-core machine that was busy with other work, with epoll:

| Measure | Result |
|---|---|
| One relay thread under `bench hot`, 2 s of `strace -c` | 7,254 reads, 8,835 writes, 23 polls |
| `bench hot`, 6,000 connections, 3 nodes of 4 cores, the load on 8 cores | 425,000, 390,000, 337,000 and 278,000 calls/s in four runs |
| In the first of those, one node's threads | three relays at 83% each, the node thread at 47%, the log at 16% |
| `local start --nodes 48` on 20 cores, until healthy; `local stop` | 7.7 s; 1.4 s |
| `muster call`, as a whole process | 0.7-0.8 s |

For short commands, an ahead-of-time cache trained on `--help` was no quicker than the class-data archive that the
launcher makes (792 against 777 ms), and one trained on a real call gave 665 ms. That needs a running cluster at build
time, so the archive stayed.
