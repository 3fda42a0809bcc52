# Results of chosen numbers could never be freed

**Found by** the independent check of recorded requests against the promises, in `history/numbered-calls-fill-cluster-for-good`.

**How it showed.** After 230 numbered takes of 1 MiB, an empty cluster was `FULL`, whatever checkpoint was saved.

**Cause.** A chosen number's header has no floor, and the sweep looked only at workers that number their own calls.

**Fix.** The floor of a checkpoint that came by `store` now reaches chosen numbers, under `LogRules.freesChosenNumbers`. The sweep raises the floor of the client's claims first. Claims know their client only by a hash, so the name's own worker, beside the checkpoint, remembers how far they have been freed. A superseded claim now refuses its call, or the number could run in another group.

Freeing by age, or when a higher number comes, was rejected. Chosen numbers have no stamp, so a forgotten one would run again, and a script that is run twice sends 1 after 2.

**Tests.** `RedisTakeFaultsIT.aCheckpointFreesNumberedTakesWhichThenRunNowhere`, `FreedResultsTest`.
