# Where the time of the main job goes

## The question

Every figure of the main job at full size came from a Java load generator, and was one number for a whole round. With 48 nodes and 6,000 real Python
workers, in which phase does a round's time go, are the machines busy or waiting, and why are the last workers last? One machine cannot say, since
its nodes and workers would share 32 cores and have no network. The smallest cluster that can is the brief's own: 48 nodes of 4 cores, and
24 machines of 8 cores for the workers.
