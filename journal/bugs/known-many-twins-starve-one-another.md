# Hundreds of twins of one named worker starve one another

**Found by** the simulator's seed 921001958, at 31de2fe4.

**How it showed.** A training run of three workers did not finish in a healthy cluster. It got through two rounds in 190 s.

**Cause.** The 8 KB of room only set the stage, and was lifted at 20 s. While the run was stalled, the simulated platform kept starting twins, and hundreds of runs of
two names were left alive. The trace then shows some 400 calls on ranges a second at each node, which fits their takeovers. Records were replayed within
milliseconds, but one new merge took over 80 s.

A takeover must reach every group before its run may call, and by then the next has raised the turn in the call's group. A loser pauses for at most 1.28 s,
which is too little for so many.

**Fix.** A relay lets one run of a name take over at a time (`RivalRuns`). Those that ask meanwhile are held until it has had time for its call, and then get
the turn 0. Clients already look for their record after that answer, and most find it. The hold is up to twice the takeover's time for each rival, and at most 3 s.

A longer pause in the clients would not do, since a call that is repeated after its deadline, or a new run, does not wait. To give the rivals their turns one after
another would make each wait for all the others, although its call has long had a record.

**Cost.** If the run that was admitted dies, its rivals wait up to 3 s. A run that has no rival waits for nothing.

**Tests.** `ManyTwinsTest.soDoHundreds`. Before the fix, on six seeds, three twins made ten calls by 4.2 s, and 600 made three to eight in 10 s.
