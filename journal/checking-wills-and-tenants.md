# Checking wills, teams, many items and tenants

Someone who wrote none of this read the changes to existing fault tests since 17d902e9, and then tested the store's new features on real processes.

## The replaced tests

| Test | Verdict |
|---|---|
| The stories of bulk lanes, bystanders, offered calls and pulls' turns (2f06a56a, 6ec67958, 64a6f579, c0c35c57) | Sound, by their diffs. Each old one asserted something that is not promised, and no assertion went. Their author's planted faults were not repeated. |
| `test_launches_that_are_all_late_do_not_fail_a_run` | Weaker. It passed with its guard taken out, because it ran for an hour and a run now gives up after a day. It now runs for 25 hours, and a second test covers launches that were given up. Two planted faults fail them. |
| The rolling upgrade in Python | Weaker. A run needs version 7, so nothing of this release's client went through the mixed cluster any more. A program with tasks, leases and checkpoints now does. |
| A call for which no worker has time | Its successor had lost the function's known duration. That case is back. |
| The forest in teams that loses workers, a node and its driver | Weaker. It would have passed if the second driver began afresh. It now requires the first one's trees, and fails if a job inherits nothing. |
| The simulator's `TaskRun` | Handing back had taken a sixth of the mishaps from deaths, freezes and failures. It is now drawn beside them. |
| The other tests of runs, the simulator's checks of tasks and leases, and its lost disks with five replicas | As strict as before, or stricter. |

`ManyItems` excuses a lost lease for the rest of a client's life after one reset. So only `WillStoriesTest` can notice a will that is not revoked.

## On real processes

Sixteen or more client processes recorded what they sent and got. They held items for up to 14 s, kept the GIL, forked children that died with leases, handed tasks back,
reran one named worker side by side, and worked in teams, on tiny tasks and for a `Run`. The checker requires that every item and every task's writes count once, that reruns and `get_all` agree,
and that no live worker loses a lease or has its task or call begun again. It caught each of ten doctored records. The machine was very busy, so no time was judged.

| Tried | Seen |
|---|---|
| Four runs of 1 to 2 minutes, with 100,000 attempts at tasks and 58 killed workers. Nodes were killed, stopped, paused for up to 35 s, cut off, drained and restarted in turn or all together. Three ran as a tenant, one of them with its token replaced. One went through a whole upgrade beside clients of 0.6.0. | All held. |
| Twelve live holders of each client and release, on one node and on three, under 18 pauses, cuts and restarts of one node, of all, or of the clients' own links | None lost a lease. When the clients were cut off for 14 s, all did, as they should. |
| A token that is withdrawn for good | Its holders' items came back after the whole lease, and no sooner. |
| `put_all`, the three ways to get many items, and tiny tasks, on full nodes of which one was killed | 11,538 items and 3,000 tasks counted once, and a named worker's rerun got the same items. |
| 18 kinds of call outside a tenant's prefix and by a monitor, 19 commands, the Redis port and HTTP | All that should be refused was. Inside the prefix, forests, quotas and the notice of a death worked. |
| `backup -` in the middle of a team's level, tiny tasks, a run's calls and leases on many items, and `restore -` into one node and into three | All work ended with each write made once. A stream that was cut short was refused. |

Java's teams and tiny tasks, and a proxy's resets, were not tried on real processes.

## Found

- With NumPy imported, sending tiny tasks behind a long one logged "A lease could not be renewed". Their answer is an array, and the renewals' thread asked for its truth. Nothing was lost, and it is fixed.
- A `Run`'s workers hold run tokens that the driver's token has signed. So replacing that token ends them, and their calls begin again on new workers.
- A tenant is refused `muster objects`, `usage` and `barriers` even for its own namespaces. Its quota is shown nowhere, so a namespace that is listed with no quota can be refused as over it.
