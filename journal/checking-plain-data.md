# An independent check of plain data

Somebody who wrote none of [the rule](plain-data.md) tried to get a wrong answer past it, with the Java that an ordinary programmer writes.

## What was tried

Each type has a method that changes its fields and prints them. A checker gives a plain instance the calls that were accepted, and compares every answer.
It first caught a run from which one write had been dropped.

- 86 handwritten types ran in one process, for up to 40 calls each. They cover aliases, constants, lambdas, inner classes, records' constructors, containers that change their class,
  access order, ties in priority queues, arrays, nulls, NaN, -0.0, boxes, odd text, deep nesting and keys that look like marks.
- Three real nodes of 0.6.0 stored 12 types. They were upgraded one at a time under load, with `kill -9`, one went back, and the version was raised under load. Then came 23 more types, a failover,
  the death of all nodes, a redeploy, and a backup that was restored into a new cluster. That was 9,746 answers and 396 refusals. No type of 0.6.0 was wrong or fenced, and all 210 objects came back.
- The same from 0.5.0, with a stopped upgrade: 1,678 answers. Two types kept what 0.5.0 had already done to them, which lost an `Integer`'s box and stored a `LinkedList` as an `ArrayDeque`.
- The run from 0.6.0 again, with all the fixes below but the one for constructors: 9,111 answers and 436 refusals, and no type was fenced. The only differences were the null comparator, below,
  and a type that asks a stored list's class, and that only before the raise, as 0.6.0 answers it.
- 680 calls from Java to one real node, with arguments and results of each kind, inheritance, a default method, and blocking and read-only methods. All were right.

## What got past

| Program | What happened | Seen on | Fix |
|---|---|---|---|
| `HashSet<Enum>` or a `HashSet` of records, with `addAll(Set.of(..))` | It came back linked and was saved in each JVM's order, so the type was fenced. With `List.of` it passed. | Two clusters, twice each | It is sorted again at each save. |
| A record's constructor calls `Set.copyOf`, and a method prints or walks that set | Each replica drew another order, and the type was fenced. Without the copy it passed. | Two clusters, twice each | `FixedCopies` gives back a restored set or map as it is, as the JDK does with its own. |
| During an upgrade, a method asks the class of a list in a set | A replica of 0.6.0 fenced the type. | Nodes, once | Until the raise, calls of a type that declares containers in sets are logged as not checkable. |
| `a == b` in any method named `compare`, `compareTo` or `equals` | 0 for plain Java's 1 | Nodes, twice | Only `Comparable` and `Comparator` keep the short cut, and the call fails if the long way gives no tie. |
| A field `AbstractQueue<Job>` in reverse order | Ties were polled in another order. | Nodes, once, and one process | It is stored as a declared `PriorityQueue` is. |
| A deploy removes a sorted field's initial value, or turns a declared `PriorityQueue` round | The queue became first in, first out, or stayed reversed. | One process | From version 7 the state names the order that came from the initial value. |
| A record's constructor changes only a box, a container's class or a linked map's order, as `lists.replaceAll(List::copyOf)` does | The save ran it on the live object, and stored the change. | One process | The save compares all that it stores, and comes before the result is encoded. |
| A `LinkedHashMap` in access order | It was refused with the advice to copy it into a `LinkedHashMap`, which would have lost that order silently. | One process | It has its own message. |

Each fix has a test that fails without it.

Four differences are left. None changes stored data, and Java promises only the first, which the manual now states.

- `Comparator.naturalOrder()` comes back as a null `comparator()`. Refusing it would break many sound types.
- A NaN loses its payload.
- A restored hash set of enums or records is `instanceof SequencedSet`.
- A restored `Map.of` answers `getOrDefault(null, x)` and `containsValue(null)`, where the JDK's throws.

Some sound types are refused, each with what to write: `Collections.emptyList()` in a field, a constant array of length 0, and a constructor that calls `requireNonNull` with a supplier.
A Python `dict` arrives in the order of its keys. A parameter cannot be declared as a `LinkedHashMap`, so no such type can count on another order.

## Changed tests and checks

| Test or check | Verdict |
|---|---|
| `LikePlainObjectTest`, `GeneratedClass` | Stricter. A lawful class may have no refusal, and classes and mutability are compared. Rows that went are of what is now refused. It runs in one JVM, so it could not see the fences above. |
| `RulesTest`, for `InitialValuesTest` | Sound. Initial values now pass the same walk as any state. |
| `NewVersionTest`, `TypeKitTest` | Sound. The deleted cases need a comparator, a record's own `equals`, a static array or a changeable item of a set, and each of those has a test of its refusal. |
| `DeployedTypesTest` | Only gained cases. |
| The scenarios `own-type` and `starved` | Unchanged. Both passed once, with seed 1118177343: 1,940,912 and 20,008 calls. Their cores were shared with other runs, and the worst waits were 77 s and 25 s. |
| The limit of 200 ms, which no longer counts restoring and saving | Sound. The watchdog still bounds a whole call. The manual now gives its 2 s. |
| `SeededRun.await` | Sound. The deadline is the same, and room is given only if a node's planned groups do not fit, and only in the wait for health. A move that fits and stalls still fails. |
| `Restoration` | Sound. It follows the command, and its deadline, its rate and its comparison of every object are unchanged. Fewer bytes are repeated, so it earns less extra time. |
| `TaskSetTest` | Sound. The deadly task's eleventh worker is the new rule, and version 6 has a case of its own. Two bounds on a set's weight went from 500 to 760, which is exactly what its fixed weight rose by (80 to 340). |
| `WavesTest` | As strict. It only strips the mark, which `TaskSetTest` checks. |
| `StagingTest` | As strict. It expects the mark itself. |
| The fullest bin in `test_bins.py`: 1.25, then 5, now 3 times its share | Looser than in 0.6.0, for a sound reason: the target and the tails may take 160 of 255 bins, which leaves 2.7. Five was too loose. The test's own seed gives 2.21 to 2.58, and eleven other seeds up to 3.64, so 3 is a bound for that seed and no promise. |
