# Independent tests of the work on 0.8.0

Ten testers, all of them models, tried the product as its users would. Three began from 0.7.0, and seven tried to break fixes that they had not written.
Each find has its file in [`bugs/`](bugs/README.md), some together with others of one cause.

| Part tested | Finds | What else was seen |
|---|---|---|
| The store under faults | 3 | None of about 365,000 checked answers was wrong. |
| The clients and runs | 13 | |
| Operations | 6 | |
| The fixes of cells and tables | 6 | |
| The fixes of storage | 7 | |
| The fixes of categories, bins and LightGBM | 4 | |
| The fixes of named calls | 5 | |
| The fixes of what a call sees | 11 | Carrying a driver's assignments broke sound programs, and was taken out. |
| Version 8 and tenants | 3 | Pacing tenants hurt sound ones, and was taken out. |
| The fixes of disks and backups | 2 | None of about 169,000 checked answers was wrong. |

Every test of a fix found something, and many finds were caused by the fixes. **The repairs of those finds have had no tester yet.** The likeliest to break are `_run/generators.py`, the sorted order of categories, the refusal of repeated named calls, and the rule for tickets among five replicas.

One find needed no change. The `deploy` of 0.7.0 accepted jars that nodes of 0.6.0 could not load. Release 0.8.0 does not run beside 0.6.0, and what it changes in deployed types begins with version 8.

## Leads that nobody has followed

None has a script. Most come from reading the code, or were seen once.

**Disks and operations**
- When two histories meet, each side overrules the other, and three replicas of a group can leave at once.
- After a rollback, a salvage of all folders goes by recency, so it may take the wrong side. A repair may also delete the replicas that `status` says to keep.
- A ticket's holder outside the group may honour it twice after a mere snapshot. No draw of the simulator aims at a ticket's holder.
- A refusal is remembered after its node has died. `/metrics` may be slow beside a paused node while groups are stuck.
- Dropping a namespace that does not exist made a new cluster count as not empty.
- `restore --namespace` compares jars with their histories, and `deploy --drop-fields` swallows a failed comparison.
- `salvage` with its file's name forgotten overwrites the first outvoted copy that is given.
- A blocked `--drain-on-stop` does not cancel its drain. Pods that are all stopped may wait for each other.
- Nothing compares the nodes' `limited.tokens`, and `Tenants.recordedBytes` never falls.

**Calls**
- A set's first claim gets `FULL` at once. A task's `delete` of a deployed object still overtakes its waiters, and a pipelined call that was never tried may run after a later `delete`.
- An unnamed read of a deployed object may see the state between a change and its waiters' retries.
- A name's processes share one holder, so one's death forfeits the others' places among a queue's waiters.
- The Redis port accepts a namespace's token that has lost its last digit.

**Runs**
- An interrupt inside `submit` can leave a call that is never sent. A call that exits with status 78 may break its run.
- A `multiprocessing.Manager`'s proxy fails in a call, and `python -O` does not reach workers.
- Changing a variable before each `submit` took about 6 ms a call.

**Tables and models**
- A backslash that Spark has doubled may be read differently in two files. A kept decimal beside a file of float32 becomes float32.
- Columns of `Fraction`s are now refused. UUIDs, tuples, `Int128` and labels of `datetime64[M]` raise bare errors.
- A web index's links that skip a level are left out of a glob, and a file whose `HEAD` gives a length of 0 is skipped.
- `predict_to` checks its drafts only by size. SFTP, SMB and real Hadoop were not tried.
