# Judging disks by numbers

## The problem

Release 0.4.0 listed five faults of [its rules for disks](identity.md). One served old data, and four stopped sound groups. Each had a story
that was expected to fail. The lines below are those of the product.

| Fault | Rule | Lines |
|---|---|---|
| The originals of two moved nodes served beside an emptied third. | Most voters must be on their original files, even beside a trusted one. | +11 -7 |
| An old copy's refusal took a current folder's mark. | Only a trusted refuser does that, or one that saw a successor serve. | +31 -13 |
| A bystander's watermark stood for some seconds after a recovery. | It goes once the folder has been trusted in a higher-numbered epoch. | +115 -84 |
| A pair that lost a disk beside a learner took a salvage. | Both voters are in every quorum until the third's promotion is committed. | +52 -25 |
| A second restart forgot that a missed split had lost nothing. | The slots of marked replicas are saved with the lineage. | +62 -8 |

We had expected these to delete more than they added. They add 134 lines.

## Two originals

| Option | Verdict |
|---|---|
| Never refill a lost disk from marked folders alone | An earlier trial stopped ten stories of one lost disk. |
| **Let no two copies count at once** | Chosen. The second original has accepted the first copy, so it refuses the first original. |

Two nodes that move together now need `trust-disk --all`. So `core/two-old-folders-after-moves` can no longer set itself up. With its moves made in turn, and the third
disk emptied too, it got no old answer. `DiskSnapshotStoriesTest.twoFoldersLeftBehindServeNothingBesideAnEmptiedThird` and `OldFolders` replace it.

## Bystanders

Comparing the numbers at the handshake passed both old stories. But a bystander that joins the group before it has met the folder again is then a
fellow voter, and keeps its watermark. So the number travels with the watermarks, where the time did. A bit in each packet's header tells partners
of it at once, since their queries come only every two seconds.

## A pair with a learner

| Option | Verdict |
|---|---|
| Accept `trust-disk` once every learner has answered, and copy the best log | The plan, which fell on paper. A learner that was never filled answers just as one does that was promoted, confirmed calls and then lost its disk too. A truthful operator would lose those calls. |
| Commit a notice of the promotion first | It needs a new form of membership, and recovery would have to count some learners as voters. |
| **Need both voters until the promotion is committed** | Chosen. Both are a majority of the three, so Raft's proof stands. The learner may be down or empty, and a moved folder needs no operator. |

Elections must obey it too, or the survivor could lead a term that the others had led. The price is that a growing cluster bears a death one
round trip later. The founder of a cluster of one never had the problem, since two voters are both needed anyway.

## Planted bugs

Each was planted alone in 0.4.0 with these rules, and run against seven classes of stories and the tests of `replication`.

| Bug | Tests that fail, of 145 |
|---|---|
| Fellow voters drop watermarks too | 1 |
| Bystanders drop them whatever the epoch | 3 |
| A bystander keeps one although it is told the number | 1 |
| Any partner's refusal takes the mark | 2 |
| Only a successor that served takes it | 0, so a story was added, which fails |
| Copies count beside a trusted voter | 3 |
| Marked slots are loaded under any lineage | 9 |
| Any two of the three commit a promotion | 3 |
| Any two elect meanwhile | 3 |
| The pair stays indispensable | 1 |

## The simulator's excuses

| Excuse | Now | What it showed |
|---|---|---|
| A run ended once a sole voter's disk was harmed, in 30 of 1,500 seeds. | The operator starts its current folder, and the work must finish. If a wrong folder has counted meanwhile, a salvage of all its folders must lose no call to a counter or map. | 66 of 69 such runs finish. |
| One lost disk of two could end in a salvage, and a moved folder was vouched for. | Deleted. | The rule above. |
| Any `FULL` during a stall earned more room. | Some node must lack room for the run's largest call. | Nothing. |
| A restore got a minute for each part that it reached. | It gets a second for every 32 KiB that it sends to parts beyond the fourth. | Nothing. A tiny queue logs 4 KiB in each commit, which explains restores of four minutes. |

Two things end in that salvage. A folder with a damaged snapshot goes on with its other groups. And if a founder is moved while only some of its
groups have a second voter, the copy serves those, and an original that is started again serves the rest.

Telling which folder is current took three tries. A start writes old entries again, which is no sign of leading, and a flipped bit may harm nothing.

With these rules alone on 0.4.0, all 4,000 seeds from 530,000,000 passed. Four in five favoured faults of disks and folders.
