# Forests on many machines

## The question

Teams and subtrees have run only on one machine, where storage is a memory copy and at most 32 workers have a core each. Does a forest of 128 trees of depth 20 on
51.2 million rows of 100 features take a fifth of the time on 512 workers that it takes on 64, and under 120 s, with the same model? If not, where does the time go?
One machine cannot say: it has neither the cores nor a network. The smallest cluster that can has a core for each worker, three nodes, a driver, and enough storage
servers to hold and carry the moved rows.
