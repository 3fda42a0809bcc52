# Hundreds of twins of one named worker starve one another

**Found by** the simulator's seed 921001958, at 31de2fe4.

**How it showed.** A training run of three workers did not finish in a healthy cluster. It got through two rounds in 190 s.

**Cause.** The 8 KB of room only set the stage, and was lifted at 20 s. While the run was stalled, the simulated platform kept starting twins, and hundreds of runs of
two names were left alive. The trace then shows some 400 calls on ranges a second at each node, which fits their takeovers. Records were replayed within
milliseconds, but one new merge took over 80 s.

A takeover must reach every group before its run may call, and by then the next has raised the turn in the call's group. A loser pauses for at most 1.28 s,
which is too little for so many.

**Open.** Nothing was tried. A longer pause would not do by itself, since a call that is repeated after its deadline, or a new run, does not wait. The name's
group could space its draws, which changes what a log entry does.

**Tests.** `ManyTwinsTest.soDoHundreds` is expected to fail. On six seeds, three twins made ten calls by 4.2 s, and 600 made three to eight in 10 s.
