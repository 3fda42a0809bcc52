# Running users' code without trusting it to be deterministic

## The problem

Built-in types run on every replica, and an audit discards a replica whose digest is outvoted. A user's type that reads
an identity hash would make all three digests differ. Leaving its objects out of the digest is not enough. Reading the
state's code showed what else a call touches: its result goes into the client's record, and whether it parks changes the
group's waiter numbers and when the client is forgotten. Those are shared with every other object.

## Options

Only the last was built. The others were rejected on paper, so they have no numbers.

| Option | Why not |
|---|---|
| Run everywhere, and compare the type's own digests | Records and waiters differ until the next audit, and a failover in between gives a retry another answer. |
| Refuse bad bytecode, and nothing more | `Object.hashCode` and the order of `Set.of` are reached through calls that must be allowed. It is kept as a first line. |
| The primary runs a call before logging it | One trip, but it must guess the state after entries that are not yet applied, and look inside batches that it now copies whole. |
| **Log the call, run it at the primary, log the outcome** | Two trips. |

The call parks in its object like any waiter, so retries, failover, splits and images needed no new code. Replicas run
the calls again only to object, and an objection becomes a fence in every group's log.

Because only the primary's outcome counts, limits need not be deterministic. An endless loop is stopped by processor
time and not by counting instructions, and replicas don't repeat a call that passed a limit.

## Rollback and waiting

Each call gets a new instance, made from the stored fields. That makes "a method that throws changes nothing" hold with
no help from the user, and costs time in proportion to the object, hence the limit of 1 MiB. The same undo gives waiting
for free: `Guard.waitUntil` throws, and the call is tried again after a change. Equal waiting calls are tried once.

## Cost

Three local nodes, one client, four alternating runs, the first cold. The machine's load average was about 150 on 32
cores, so only the ratios mean much.

| Call | Median latency, ms | Thousand calls a second, 1,000 under way |
|---|---|---|
| `counter add` | 5.8, 2.2, 1.4, 1.7 | 39, 147, 191, 120 |
| `best-split offer` | 9.2, 3.2, 2.6, 2.6 | 16, 42, 55, 32 |
| `counter get` | 0.93, 0.16, 0.15, 0.22 | 154, 302, 255, 273 |
| `best-split best` | 0.61, 0.32, 0.18, 0.14 | 99, 190, 129, 209 |

On a quiet machine, one run gave 1.1 and 1.7 ms for the two changes, and 360 and 79 thousand a second.

## Later

A single call into the JDK that exhausted the heap or never returned was not metered, and each new primary met it again.
The code now runs in [a process of its own](code-process.md).

## No transient fields, and no unnamed wait that changes

**Problem.** A transient field could be a default, a view or a second name for a stored field. The runner told them apart by walking the
constructed object, and 28 rows of `InitialValuesTest` pinned its guesses. An alias and a default look the same, so one of them always
lost writes. Likewise an unnamed client resumed a given-up wait by its bytes, and needed a mark on each result to say whether the call had changed anything.

| Option | Verdict |
|---|---|
| Annotations that say which kind a transient field is | It keeps the walk, and views inside maps stay wrong. |
| **Refuse `transient`** | Chosen. An old jar still loads, so that the next deploy can compare its fields, but only its other types can be called. |
| Refuse an unnamed wait when its call is applied, and sweep the waiters at each deploy and at the upgrade | Three places, each with a gate in `LogRules`. |
| **Let the primary end such calls in an outcome** (`UnnamedWaits`) | Chosen. One rule covers all three, and no entry applies differently. A refusal takes two trips through the log. |

`Guard.waitUntil` used to work in a method that was not `@Blocking`, which would have passed round the rule. Such a call now fails.
