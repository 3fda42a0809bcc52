# Fresh seeds during the work on 0.7.0

A change to the code changes what a seed draws, so a seed counts only for the build that ran it.

| Build | From seed | Seeds | Failed |
|---|---|---|---|
| 6ea61fd4 | 3100000001 | 5,000 | 0 |
| 5ed1eafd, before its last rebase | 3100005001 | 1,000 | 0 |
| ee73b905, before its last rebases, with entries marked as version 7 | 3100006001 | 4,000 | [3100007685](bugs/overfull-node-aborts-set.md), fixed |
| 6ca9c298, with entries marked as version 7 | 3100010001 | 1,000 | [3100010136](bugs/renewals-stand-in-line.md), fixed |
| e71128e0, which has the whole gate of version 7 | 3100012001 | 453, of a batch that was cut short | 0 |
| be910c10 | 3100013001 | 2,500 | 0 |
| af13f633, before its last rebase | 3100015501 | 1,500 | 0 |
| d6d18b2e | 3100017001 | 1,452, since the first 500 were cut short | 0 |

Eight threads at the lowest priority ran about 200 seeds a minute on a busy machine.
