# Rounds on many machines

## The questions

One machine has no network, and its 48 nodes would share their cores. The smallest cluster that answers these has the brief's 48 nodes of 4 cores, and 24 machines for the load.

1. What does a round of 6,000 workers and 4 KiB take, beside the floor and 0.6.0 on the same machines? Is one round in twelve still 300 ms longer, and if so why?
2. Is a delayed node, or one that loses 3% of its packets, worked around within 5 s?
3. What is the worst round during a whole rolling upgrade from 0.6.0?
4. Does overload still make nodes stand aside by turns?
