# One node's stalled log pipe stranded its clients

**Found by** the independent test of a newcomer's work.

**How it showed.** With nobody reading one node's stderr, a third of the clients got no answer and no barrier opened, though the other two nodes served.

**Cause.** The node thread blocked in a line of its log. The relays went on answering pings, and only the node thread ever told clients to move on.
Its clock is the relays' too, so none of their timers rang.

**Fix.** Two rules. A node's stderr goes through `BackgroundLog`, which queues 1 MiB and then drops and counts; an exit waits 2 s for it at most.
And whatever holds the node thread up, a relay answers a ping or a greeting with `MOVE_ON` once that thread is 3 s late by the real clock.

**Also weighed.** Halting a node whose thread hangs is simpler, but a stalled disk or a large snapshot can hold it for a while, and a restart
would cost more than the wait. The check is not made for each call, since a client that gets no answer pings anyway.

**Cost.** A killed node can lose the lines of its last moment.

**Tests.** `StuckNodeIT` and `BackgroundLogTest`.

**Case.** `user/stalled-log-strands-clients`.
