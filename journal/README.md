# The journal

Each entry covers one design decision: the problem, the options that were tried with their figures, and why one was chosen. An entry
describes the code as it was then, and [the manual](../README.md#the-manual) says what holds now. [`bugs/`](bugs/README.md) has a file for each
bug whose cause teaches something, and an index by cause.

## Targets and figures

- [The targets of 0.5.0](targets.md)
- [Release 0.5.0 on many machines](fleets.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [Measurements](measurements.md)
- [Calls on many machines](scale.md)
- [The first version](first-version.md)

## Objects and sums

- [How objects lie in memory](object-layout.md)
- [Arrays that come back as they went in](arrays.md)
- [Packing arrays on the wire](packing.md)
- [Sums that stay packed](packed-sums.md)
- [Floating sums that do not depend on order](floating-sums.md)
- [Allreduce, and barriers for a changing fleet](allreduce.md)
- [Whose is a given-up anonymous arrival?](anonymous-parties.md)
- [Leases that begin with the request](leases.md)
- [Withdrawing the waits of clients that have gone](withdrawal.md)
- [Quotas, and dropping many namespaces](namespace-limits.md)
- [Running users' code without trusting it to be deterministic](own-types.md)
- [Running deployed code in a process of its own](code-process.md)
- [The Redis port](redis-port.md)
- [A deployed type's state is plain data](plain-data.md)
- [Many items in one call](many-items.md)
- [Noticing a death without guessing](wills.md)

## Exactly once

- [Exactly once: the record of calls](exactly-once.md)
- [Who a client is, and when it moves](client-identity.md)
- [Which cluster a client is in](cluster-id.md)
- [Reruns that differ, and outcomes that mislead](reruns.md)
- [Steps and reads in reruns](steps-and-reads.md)
- [A named client has one process, and resumes after a signal](one-process-and-signals.md)
- [Turns](turns.md)
- [Chains: fewer round trips in a round](chains.md)
- [Noticing that a group has gone back](eras.md)
- [A named client holds no lease](no-named-leases.md)
- [Checking eras in a checkpoint's own trip](checkpoint-trip.md)

## Tasks and training

- [Tasks that count once](tasks.md)
- [Tasks commit in waves](waves.md)
- [Beginning a task while the last is committed](running-ahead.md)
- [Repairing a failed set](repairing-sets.md)
- [Python's `Run` and its executor](runs.md)
- [Who pays for knowing the driver's code](witnessing-loads.md)
- [When a restarted run reuses results](reusing-results.md)
- [Forests with scikit-learn's interface](forests.md)
- [Where a forest's workers wait](forest-waits.md)
- [LightGBM over Muster](lightgbm.md)
- [Bins that have no cliff, and training on the data that was given](bins.md)
- [The path of a call of a run's executor](executor-batches.md)
- [Forests that grow depth first on a table that fits one worker](depth-first-forests.md)
- [A run's calls in one object](calls-in-one-object.md)
- [Categories: one column, ordered by the target](categories.md)
- [The forests' usual parameters](forest-parameters.md)
- [Launching workers](launching.md)
- [Reading a table from a lake](reading-lakes.md)
- [Tasks that stay with their holder](teams.md)
- [Finishing tiny tasks together](tiny-tasks.md)
- [A fit as stages of tasks, in one long call for each worker](forest-stages.md)
- [Teams and subtrees, for tables that no worker holds](forest-teams.md)
- [Forests on many machines](forests-on-many-machines.md)
- [Weights, telling categories, extra trees and warm starts](forest-batches-and-extra-trees.md)
- [Chores in queues, in place of teams in step](forest-chores.md)
- [The front of a fit on many workers](forest-front.md)
- [After the fit: predicting, scoring files and saving](serving-forests.md)
- [The night on many machines](the-night-on-many-machines.md)

## Small calls and rounds

- [The call path: threads, wake-ups and the order of a turn](call-path.md)
- [Sockets and threads](sockets-and-threads.md)
- [Applying calls: cache misses, pointers and runs](applying.md)
- [Folding merges](folding.md)
- [Combining where calls meet](combining.md)
- [Cohorts: what a round should cost a group](cohorts.md)
- [Lists: a round's calls in the relay and the groups](lists.md)
- [Rows: what a relay can save of a small round](rows.md)
- [Crowds: one run, waiter, record and answer for a list](crowds.md)
- [Pledges, and the end of a round](pledges.md)
- [The end of a round: limits that were not the cause](end-of-a-round.md)
- [What sets the pace of a small round](pace-of-a-small-round.md)
- [What stands between the round and its limits](limits-of-the-round.md)
- [Direct connections](direct-connections.md)
- [Light rounds](light-rounds.md)
- [Rounds on many machines](rounds-on-many-machines.md)
- [What the slowest rounds wait for](slowest-rounds.md)
- [Rounds and small calls at the release of 0.7.0](rounds-at-the-release.md)

## Large values

- [Large calls](large-calls.md)
- [Rounds of 256 KiB and more](large-rounds.md)
- [Piles and pulls](piles-and-pulls.md)
- [Large calls and results move when their receiver asks](pulled-calls.md)
- [One window for all that clients send in bulk](home-window.md)
- [Large bytes between a proposal and three disks](bulk-in-the-log.md)
- [What bulk costs outside the relays](bulk-cpu.md)
- [Turns on the link and at the log](turns-on-link-and-log.md)
- [A level with one long total](long-totals.md)

## The JVM

- [The collector and the compiler](collector.md)
- [Fresh nodes: the compiler and the collector](fresh-nodes.md)
- [Small calls and the ahead-of-time cache](small-calls-and-the-cache.md)

## Clients

- [The Java client's requests](java-requests.md)
- [What a round costs the Java client](lean-client.md)
- [Lending arrays, and the Java client's cost for a round](lending.md)
- [The Python client](python-client.md)
- [The Python client's requests as procedures](python-procedures.md)
- [Exceptions at any line of the Python client](python-interrupts.md)
- [Finding a node behind a name](names.md)

## Memory and overload

- [Memory](memory.md)
- [Admitting every call](admission.md)
- [Overload: waits, bulk and small calls](overload.md)
- [Slowing senders, so that every load reaches a steady state](throttle.md)
- [Slow calls, long runs and large states](slow-calls.md)
- [Calls whose work is out of proportion to their bytes](slow-entries.md)
- [One run that floods the cluster](floods.md)

## Disks and recovery

- [The shared log](log.md)
- [Images: snapshots without stopping](images.md)
- [Coming back with an old or empty disk](recovery.md)
- [Identities that cannot recur](identity.md)
- [Judging disks by numbers](disks-by-numbers.md)
- [Files that change under a running node](overwritten-files.md)
- [One instant across groups, restored into other groups](backup.md)
- [Salvage in place of a forced recovery](salvage.md)
- [An upgrade opens the folders whole, or changes nothing](upgrade-trial.md)
- [A new release is the old one until its cluster is raised](version-gate.md)
- [Five replicas, and the repair of a dead zone](five-replicas.md)
- [A power cut after which one node stays down](power-cut.md)

## Failures and placement

- [Failover and planned stops](failover.md)
- [A restart of all under a backlog](restart-under-backlog.md)
- [Slow nodes](slow-nodes.md)
- [Ways between nodes: a tree for every size, and probes before any change](ways.md)
- [Placing groups on nodes](placement.md)
- [Fitting the placement to memory](fitting-memory.md)
- [Draining on a stop](drain-on-stop.md)
- [A pod's zone](pod-zones.md)
- [Lost packets](lost-packets.md)

## Security and monitoring

- [TLS: whose name, and what it costs](tls.md)
- [Reloading credentials, and tokens for one run](credentials.md)
- [A run on the status page](status-page.md)
- [Rounds' times across an outage](true-round-times.md)
- [Tenants and monitors](tenants.md)
- [Watching a run](watching-a-run.md)

## How Muster is tested

- [The simulator, and what it found](simulator.md)
- [The fault suite](fault-suite.md)
- [Planted bugs](planted-bugs.md)
- [What the fixes of 0.6.0 cost](cost-of-correctness.md)
- [Which story reaches each counter-example](counter-examples.md)
- [Known hazards and their tests](hazards.md)
- [Testing that old log entries do what their release did](old-logs.md)
- [Safeguards that gave way in silence](safeguards.md)
- [Cases that the strict rules refuse](refused-cases.md)
- [Were the tests as strict after the data path changed?](reviewed-checks.md)
- [Second readings of the checks that changed for 0.6.0](second-readings.md)
- [Checking every answer without keeping it](checking-every-answer.md)
- [Running every test on a small or fresh machine](small-machines.md)
- [Fresh seeds during the work on 0.7.0](fresh-seeds.md)
- [Generated tests of what each method costs](generated-cost-tests.md)
- [A check that fits before each commit](quick-check.md)
- [Testing that two releases can serve together](testing-rolling-upgrades.md)
- [The seven stories that passed by luck](seven-stories.md)

## What independent checks found

- [Checking reruns and leases strictly](strict-checks.md)
- [Promises that the manual had dropped](dropped-promises.md)
- [Suspected stalls, tried on real processes](suspected-stalls.md)
- [Checking named workers after turns came to end with connections](checking-names.md)
- [Checking rounds and allreduces](checking-rounds.md)
- [Checking tasks and packed arrays on real processes](checking-tasks.md)
- [Checking crowds, rows and pledges](checking-crowds.md)
- [Checking pulled calls, endorsed reads, running ahead and the JVM's cache](checking-bulk.md)
- [Checking the log, packed totals and small heaps](checking-the-store.md)
- [Checking where the features of 0.5.0 meet](checking-the-release.md)
- [An independent check of the bins, saved indexes, caches and reuse](checking-forests-and-reuse.md)
- [An independent check of plain data](checking-plain-data.md)
- [An independent check of the rules for named clients](checking-the-plain-rules.md)
- [The full fault suite on the fixes of 0.6.0](fault-suite-on-0.6.0.md)
- [The last checks of 0.6.0](last-checks-of-0.6.0.md)
- [Checking the gate of version 7](checking-the-gate.md)
- [An independent check of depth-first forests, batched calls, and the late fixes for wrong answers](checking-depth-first-and-batches.md)
- [An independent check of lakes, categories and the executor](checking-lakes-and-calls.md)
- [Checking wills, teams, many items and tenants](checking-wills-and-tenants.md)
- [An independent check of five replicas, and of runs' records](checking-five-replicas.md)
- [An independent check of fitted models, warm starts and chores](checking-models-and-chores.md)
- [The outside cases on 0.7.0](cases-of-0.7.0.md)
- [The promises of 0.7.0, checked on real processes](promises-of-0.7.0.md)
- [Every feature's speed at the release of 0.7.0](wide-at-the-release.md)

## The work on 0.8.0

- [Bins for features whose detail matters](bins-for-detail.md)
- [Categories: steady ranks, further columns, and folds that each column chooses](categories-by-one-rule.md)
- [Independent tests of the work on 0.8.0](checking-0.8.0.md)
- [What the first fixes of 0.8.0 cost the guards](guards-after-the-first-fixes.md)
- [No part decides for the whole](no-part-decides.md)
- [One meaning for a cell](one-meaning-for-a-cell.md)
- [One door to storage](storage-door.md)
- [Version 8, and what became of version 6](version-8.md)
- [What a call sees of its driver](what-a-call-sees.md)

## The code and the manual

- [The layout of the code and the manual](layout.md)
- [The size of the product](size.md)
- [Where the manual of 0.3.0 disagreed with itself](disagreements.md)
- [A manual that can be read, and a reference that stays current](manual.md)
- [A newcomer reads the manual](a-newcomer-reads-the-manual.md)
