# Teams and subtrees, for tables that no worker holds

[Chores in queues](forest-chores.md) have since replaced the teams' rounds. Tops, moved rows and subtrees remain.

## The problem

A table too large for one worker grew every level from histograms, with a call for each worker in each pass. It got slower as workers were added. It could not afford wide columns either,
so codes that matter only beside another feature were lost, and the model changed at the size where a table stopped fitting.

## The design

A team's members go through one series of rounds, each a level of a store's team with one task for each share of the table. Rounds of histograms grow the tops of up to 32 trees.
Then, for a few trees at a time, one round moves rows, one grows subtrees, and one joins them to their tops and deletes the moved rows. Subtrees use the depth-first loop itself,
and the joined tree is numbered as that loop would number it. So the two engines give equal arrays, which a test checks on 112 drawn forests and layouts.

| Choice | The other way | Why |
|---|---|---|
| Members grow their own team's subtrees, dealt largest first | One set of subtrees for the whole fleet | No team waits for another, and moved rows are freed after each group. It costs a wait at each round's end. |
| A share keeps no row's node, and rows descend from the root in each round | Keeping four bytes for each row and tree | Any member can count any share in any round, so a replacement needs only the decisions. Descending is a quarter of a tree's CPU time. |
| A node's children leave once its own rows are counted and fit | One more sum in every bin, to know the children's rows | Half as many sums again for two classes, against one more level of the top. Weights cannot stand for rows. |
| Totals are removed once one member has stored the decisions | Keeping them for replacements | A forest of depth 12 has 160 MB of totals for each tree. |
| A worker joins the first team with a free permit | Its call's number names its team | With a tenth of the workers running, calls that were handed back would end up scattered over all teams. |
| Trees are dealt to teams beforehand | Teams claim batches | A finished team's members join the next, at the price of loading the table again. |
| A round has 8 MiB at most, and one larger histogram takes several | Halving passes when the nodes refuse them | The smallest nodes take that much, so nothing is begun again. |

These were decided by arithmetic. The other ways were not built.

## What it takes

A quiet machine with 32 virtual cores, of which three nodes had 8 and the workers 24. The table had 16 million rows of 100 features in 96 files, and the trees depth 20.
Storage was a folder in memory, so moving rows cost only its copies. Each line is one run.

| Workers | Trees | Teams and shares | Seconds | Of which before the trees | Billed seconds | Model |
|---|---|---|---|---|---|---|
| 6 local | 18 | 1 of 12 | 57.9 | 8.7 | 347 | 0fbaf7f4 |
| 24 local | 18 | 3 of 8 | 23.5 | 4.8 | 564 | 0fbaf7f4 |
| 24 launched | 72 | 3 of 8 | 79.0 | 8.4 | 1,897 | 7701f060 |
| The same. Each lives 30 s, a tenth are killed sooner, and a node is killed | 72 | 3 of 8 | 87.3 | 5.0 | 1,826 | 7701f060 |

That is 1.2 to 2.0 µs of billed time for a row and tree, where oneDAL's CPU time on a million such rows is 3.6 to 4.3. At 75 MB/s, moving would add about 1.8.
Four times the workers were only 2.7 times as fast on the trees. They share one machine's memory, which is the likely cause, but that was not measured.
The 72 trees moved 78 GB through storage, and sent 0.9 GB over the network, the nodes' own traffic included.

One share of two million rows, with subtrees of 60,000, took 2.1 to 2.6 times the CPU of growing depth first, on a busy machine. Descending took a quarter of that, counting and growing a sixth each.
Having sixteen rows descend in step gained little: 2.6 and 2.8 s became 2.6 and 2.2. Each tree reads the whole share in each round, so memory is the likely limit.

## What is not done

- Nothing ran on several machines, or against storage with a limited rate.
- A round sweeps its share once for each tree, and not in tiles for all trees. Deep in a top, each tree's histograms take as many cache lines as the tile would save.
- Columns with few bins are not packed in moved rows.
- A tree whose sample fits one worker still takes a round for its root.
- Out-of-bag predictions come to the driver, and each task that scores reads all the trees.

## Catching up

A test whose workers live eight seconds ran out of time on an overloaded machine. Reading the code showed two ways in which each newcomer paid for the past. It made about four calls for every earlier round of its batch.
And a member whose time was up left before it stored a round's decisions, so those totals stayed, and every later newcomer fetched and decided them again.
A newcomer now reads all the decisions in pages, skips the rounds up to the last report, and stores any decision that it has to make. That these caused the delay is inferred, and was not measured.
