# The last checks of 0.6.0

None of these ran on the very last commit.

| Check | Commit | Result |
|---|---|---|
| 217 older cases, without `limping` and `night` | 7431f9a8 | 205 passed. Ten are the known exceptions. `core/lagging-replica-pins-log` did not measure, and `fleet/adding-nodes-exhausts-heaps` showed [a crash](bugs/sweep-of-floors-exhausts-heaps.md). Both passed at 1396b001. |
| The 124 cases of 31de2fe4's faults | 1396b001 | 119 passed. `history/step-waits-for-unrelated-group` failed, and four no longer reach their triggers. |
| Folders and backups of all five releases, upgraded, restored and salvaged | e61efda8 | No difference. |
| The README's forest after an upgrade from 0.5.0, a restore and a restart | e61efda8 | Each equalled one process's. |
| The README's commands in a fresh clone | d8722907 | All passed. |
| CI on two cores | d8722907 | It passed in 95 minutes. |
| 34,000 fresh seeds | several | Three failed. [One](bugs/restore-into-splitting-cluster-is-slow.md) is traced. 1400023954 and 1400027155, both at 5590e9a9, are not. |

The fixtures of format 6 were recorded at 56a14a19. Under a load of 400, two tests on processes missed their deadlines, in `UnrulyClientsIT` and `StatusPageIT`. Both had passed at a load of 200, and neither was changed or traced.

Leads that nobody followed: semaphores and barriers of 0.1.0 weigh up to 1.5 times as much after an upgrade; allreduces side by side near the memory limit may get `FULL` more often than in 0.5.0; and with asyncio on Python 3.9, a signal behind a chain's refusal still let its repeat count twice, in 68 of 273 tries.
