# Finding a node behind a name

## The problem

The Java client, and with it the command line and `--join`, used only a name's first address. Python went on to the next only
after a refusal, and looked names up while holding its client's lock: with a silent name server a call took the resolver's 10 s on a
deadline of 2 s. Java's pool of eight look-up threads could be filled by retries of one silent name.

## Options

| Option | Verdict |
|---|---|
| Try the next address after a failure | A silent address costs the engine's whole 10 s limit for an attempt. |
| Race TCP connections, as browsers do | A frozen process, and a node that waits to join, accept connections too. `--join` with a headless service even lists the joining node itself. |
| Expand names inside the engine | It would reuse the engine's hedging, but that runs three attempts at most, 0.4 s and more apart. It would also put look-ups into the pure core and its published traces. |
| Race to the welcome, below the engine | Chosen. The engine sees one link to one name. |

These were judged by reading the code, and not timed. Waves double every 250 ms, so by arithmetic fifteen addresses have been
tried after 0.75 s, while a healthy name costs one connection. A refusal is held back for about a second, since a stale address may
belong to a stranger, and is then reported so that a wrong token does not look like silence.

A look-up gets 200 ms. Leaving it to the engine's hedging would put an address behind three silent names 2.8 s away. So the
attempt fails, the look-up runs on, and its answer is kept for the next attempt. The same memory serves while the name server is down.

Links between nodes race only to the TCP connection, because a peer that is greeted twice replaces one link with the other.

Python polls the look-up every millisecond and is not woken by it. That is one mechanism for threads, asyncio, eventlet and gevent.

## Two clusters behind one name

Workers that were given such a name, or such a list, each joined whichever cluster answered first, so every index was handed out twice.

| Option | Verdict |
|---|---|
| Greet every address | 288,000 handshakes for 6,000 workers and 48 nodes. |
| All clients ask the lowest address | It takes the whole fleet's handshakes, and proves nothing while it is down. |
| The node checks the client's addresses | A caller could make a node dial anything. |
| Check beside the first calls | A one-call command would have ended by then. |
| **Before the first call, greet up to three addresses that the welcome does not list** | Chosen. A welcome lists eight nodes, so a small cluster known by its own addresses costs nothing, and neither does a namespace's token. |

With no more than two unlisted addresses of its own cluster, a client cannot miss the other. Between two large clusters of one size it misses one time
in eight, so a fleet fails loudly. A silent address that is not listed costs 250 ms once. The other addresses of a name are dialed by number, so
a TLS context of the user's own, which verifies host names, gets no answer from them and notices nothing.

## What is left

The JVM's own cache of names cannot be bypassed from a library, so a Java program may see a name's old addresses for 30 s.
