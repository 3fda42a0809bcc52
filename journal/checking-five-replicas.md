# An independent check of five replicas, and of runs' records

The checker had written none of this. All programs were unchanged builds, as separate processes on four cores of a busy machine.
No confirmed call was lost and no answer was wrong. The finds are in what operators and users are told.

## Five replicas

Java's clients of 0.6.0 and 0.7.0 and Python's clients recorded every call and reply. They used counters, merges, barriers, allreduces, chains and named workers,
queues with batches, sets of tasks, a team whose tasks stay, and a `Run`. A worker was killed at each step. After each run, two checkers judged the record,
and each then caught ten doctored copies of it.

| Nodes | Steps, in order | Answers | Wrong |
|---|---|---|---|
| 7 | 0.6.0, a rolling upgrade, `upgrade finish`, `replicas 5`, two dead, two disks from before the raise, two lost, two old, a lone witness, a dead node beside a rebooted one, a dead zone, `replicas 3` | 87,109 | 0 |
| 5 | A torn growth, two lost, a lone witness, all rebooted, a torn shrinking, 5 then 3 then 5 with a lost disk, two old, dead beside rebooted, `replicas 3`, a death during the growth | 73,624 | 0 |
| 6 | 0.6.0, the upgrade, a torn growth, two disks from before the raise, a dead zone, a reboot during a repair, 3 then 5 with a lost disk, a lone witness, a torn shrinking | 79,115 | 0 |
| 5, twice | A death during the growth | 55,742 | 0 |

The answers are those of the first checker. The second judged the queues, the team and the `Run`.

- In the middle of `upgrade finish` and of a plain change of the count, the command and a node were killed, a second node was paused, and a third was restarted.
- A *torn* change had one node go back to a snapshot of its disk, another killed and a third paused.
- For a *lone witness*, two nodes were paused while the rest confirmed calls. Two of those then rebooted onto earlier snapshots while a third was frozen for 15 s. Calls waited for it, as they must.

After two deaths, two wrong disks or a dead zone, 64 counters all answered within two seconds of being asked. A reboot was SIGKILL and the loss of the node's mark, so no unsynced write was dropped.
Not tried: cut links, full nodes during a change, and groups with much data.

A power cut after which one node stays down still needed `trust-disk`, as the promises said at the time: 53 of 96 counters were silent for a minute.

## Tenants, monitors and backups

Two tenants ran drivers on a secured cluster that grew to five replicas and then lost two nodes. Neither tenant saw the other's runs, and a foreign name got the same refusal as an unknown one.
Neither a tenant nor a monitor could change the count, take a backup or get the page. A failing call printed and raised its tenant's token and its run token. No command, page or node's log showed them.
The backup did hold the tenant's token, which that call had in its arguments and its exception.

A backup streamed with two nodes dead was restored into three nodes, with all records. The run that had been under way showed as crashed, and a new driver carried it on. A cut stream was refused.
In Chromium, markup in names, functions, errors and printed lines stayed text.

## Finds

| Find | Seen | What came of it |
|---|---|---|
| Worker-seconds and calls' ages left out outages. | With two of three nodes frozen for 25 s, a call of 42.5 s showed 17.3 s, and 85 worker-seconds showed 32. Twice, and not without the freeze. | Both used the group's clock. After the fix, the same script showed 42.0 s of 42.2, and 81 of 84. |
| A restarted fit's time left was far too short. | 4 s with 19 s to go, and in a second run 3 s with 24 s to go. The first drivers' estimates were sound. | The pace counts the reused trees, which come at once. Reported. |
| A program with no `with` block that ends by `sys.exit("...")` is recorded as finished. | Once. With a block it is recorded as failed. | Python does not tell `atexit` the exit status. Reported. |
| If one of exactly five nodes dies during the growth, nothing is repaired, and the advice went in a circle. | Three times. `drain` named `replicas 3`, which refuses while a replica is down. Groups that had not grown stayed at two working replicas. | A new node mends it, and both refusals now say so. Letting `replicas 3` pass beside a silent node would be a better way out, but needs the simulator. |
| A tenant's text could steer a monitor's terminal. | U+009B came through `--json`, and U+202E through the tables. | Both are now escaped or replaced (`UsersTextTest`). |
| The second step of a rolling upgrade failed as written. | The `safe-to-stop` of 0.6.0 has no `--wait`. | The manual now says to use the new command. |

States, deaths and errors were right after Ctrl-C, an expiry, a drop, a killed and a frozen driver, two drivers at once, a restart of all nodes, 3,000 failed calls and ten deadly ones.
A forest that was grown in teams showed no tree done and no time left at 12 s and 23 s of a fit of about 35 s. That was one small run.

## Wrong guesses

We expected a frozen machine's workers to be billed until the next driver came, but their leases end the bill. A fit that showed two idle workers throughout was really small enough to run in its driver.
A small call that seemed to wait for eight minutes belonged to a worker that the test had killed.
