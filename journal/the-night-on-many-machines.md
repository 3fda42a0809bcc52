# The night on many machines

## The questions

1. What CPU does oneDAL need for a row and tree of the night's table, on the borrowed kind of machine? That sets the target. And what does a storage server of one core carry?
   A dozen machines answer both, and rehearse the rest.
2. Do 6,000 real worker processes get through a fit at all, and what in the driver, the executor or the front grows with their number? They need more memory than one machine has.
   A tenth of the table is enough, on the machines of [the rounds](rounds-on-many-machines.md).
3. With the teams' new design, does the forest of 51 million rows take a fifth of the time on 512 workers that it takes on 64, and under 120 s? Where does the night's time go on those workers?
4. Does the whole night, on 1,000 workers, bill no more for a row and tree than oneDAL uses? On 6,000 processes and 48 nodes, does a level's coordination take under 1 s,
   and does the driver keep within one core and 2 GB?
