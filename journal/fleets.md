# Release 0.5.0 on many machines

## The questions

One machine [counts](waves.md) each node's bytes, but its 48 nodes share their cores and have no network, so it cannot answer these.

1. On 48 nodes of 4 cores, do B1 to B7 hold, beside the floor and 63ffb240 on the same machines? Is every answer right through a lost zone,
   a limping node and a power cut? Overload caused 57 elections among nodes that shared cores: does it cause any here?
2. On 1,000 machines of one core, does a round of 64 KiB still collapse (B8)?
