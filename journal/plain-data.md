# A deployed type's state is plain data

## The problem

Each call of a deployed type runs on a new instance, made from the stored fields. Release 0.6.0 tried to bring back any Java: it restored
each new state on trial, compared the two object graphs, and allowed records to drift by what looked like rounding. That took about 1,200 lines, and
still gave wrong answers with no error:

| Program | Plain Java | Release 0.6.0 |
|---|---|---|
| An argument's constructor does `cents *= 100` | 500 | 50,000 |
| A record's constructor multiplies by 0.99999 | 0.99999 | 0.99499 after 500 calls |
| A counter in a `static final long[]` | 1, 2, 3, 4 | 1, 3, 5, 5 |
| Two fields name one list | 2 items | 0 |
| A `LinkedHashMap` as a line of waiters | The first to come | The first in the alphabet |
| A view of a sorted set, after a redeploy | 3, 2, 1 | 1, 2, 3 |

Each mended case had bred another, so the rule is now a closed list. What is on it comes back as it was, and the rest is refused.

## The parts

| Class | When | What it refuses |
|---|---|---|
| `RecordCode`, `Declarations` | Deploy | A stored or sent record with its own accessor, `equals` or `hashCode`, or whose constructor assigns a parameter. A set declared to hold arrays. |
| `Constants` | Deploy | A static field that reaches anything changeable, in any class of the jar. |
| `PlainData` | Each save, and the initial values | Unlisted containers, views, comparators, shared changeable objects, and changeable items of sets. |
| `Conversion` | Each copy | A constructor that changes what a component holds, and a map that would lose its order on the wire. |
| `Sameness` | Each `==` | Two equal objects of a class that is copied. |

## Options

**Records.** A first sketch refused every record in the jar that had code, and let a constructor check only scalars. That refuses
`Objects.requireNonNull(list)` and `list = List.copyOf(list)`, which are how records are usually written.

| Option | Verdict |
|---|---|
| Add a hidden constructor that runs no user code | Stored records would be exact. But a new version's checks would never see old data, and arguments still need the real one. |
| Prove from the class file that a constructor only reads | It needs a list of every method in the JDK that changes its argument. One omission is a wrong answer. |
| **Read assignments from the class file, and watch contents at run time** | Chosen. Only a record with both checks and a changeable component pays: its components are encoded before and after its constructor, and must be the same bytes. |

That constructor also runs at the save. Otherwise a method could empty a list that the constructor insists on, and every later call would fail.

**Containers' kinds.** Marks inside the value, as sorted collections have, would make a map misfit when a later version declares a record or an `Object`.
So `Kinds` goes beside the field, as `Boxes` does, and is written only from version 7. It also ends two faults that nobody had listed: `List.of`
came back changeable, and a `HashMap` in an `Object` was no longer `instanceof HashMap`.

**The order of hash containers.** I first meant to store it, with the table's size, so that a loop would go as in one JVM. That fails twice over, on paper.
`new HashSet<>(Set.of(..))` fills its buckets in an order that each JVM draws afresh, so replicas would store different bytes and fence an ordinary type.
And a bucket that has become a tree keeps an order that depends on its whole history. Java promises no order, so a hash container is filled in the order
of its keys. A set of enums or records comes back linked, since their hash codes differ between JVMs. The manual states this limit.

**A linked map as a result.** The wire has maps in the order of their keys' text. Sending another order would be ambiguous for numbers, where
"10" comes before "9" either way. It is refused, but only when its order differs from the keys', so no call that was right now fails.

**Identity.** `best == NONE` on a record or a string is true in plain Java, and was false after a restore. Refusing `==` at the deploy would refuse
every enum's comparison, as the class file does not show the operands' types. At run time only one answer is in doubt: equal, but not the same object.
`this == other` in `equals`, `compareTo` and `compare` is left alone, since equal objects get the same answer by the long way.

## Beside release 0.6.0

Replicas run each outcome again, and one mismatch fences a type. So until the version is raised a new node checks nothing, stores the bytes that 0.6.0 would,
and logs each failed call as not checkable. That includes a method's own exceptions, since the node cannot tell which of them 0.6.0 would have thrown.
An outcome that was begun under version 6 and is ready after the raise is made again.

Old states do not say that a list was fixed. A lawful `Set<List<Long>>` would so have come back with changeable items, and have been refused for ever.
An unmarked container inside a set therefore comes back fixed.

## What was run

- The generator of classes, rewritten for the new rules: 1,200 classes of 30 calls each. Half keep the rules, and none of their calls was refused.
  Every other call answered as the plain object did, or was refused and changed nothing. It compares classes, order and whether a container can change. The build runs 120 classes.
- The same classes under version 6, beside 0.6.0's own jar: 21,000 calls gave the same result and the same bytes, and 12,613 were refused. In 90 classes the state's bytes
  agreed and the result did not, each time because the class printed whether a container inside a set can change. A type that asks that would be fenced by an old replica
  during an upgrade, until its next deploy. One that changes such an item is refused.
- Three real nodes went from 0.6.0 to this release one at a time, and the version was then raised, under 5,496 calls to 24 objects with hash, enum and fixed containers.
  Every answer was right. In between, old primaries accepted calls that share a list or store a `LinkedHashMap`, new ones refused them, and the type was never fenced.
- `ReleasedTypesIT` opens folders that 0.5.0 and 0.6.0 wrote, with a comparator, a view, a record that changes its component, a static array and a `LinkedHashMap`.

- I expected calls to get cheaper without the trial. On objects of 60,000 items, and a busy machine, they did not. These are milliseconds of processor time for one change, in five alternating runs:

  | Field | Release 0.6.0 | Now |
  |---|---|---|
  | A `HashMap` of lists | 174-230 | 200-267 |
  | A `LinkedHashMap` of numbers, whose order now takes a third more bytes | 54-68 | 116-129 |
  | A list of records that copy a list | 90-141 | 212-249 |

  The last passed the limit of 200 ms, which would have locked an object that 0.6.0 served. That limit now counts only the constructor and the method,
  and the process's watchdog gives a whole call the two seconds that a call and its trial had.

## What is left

A `LinkedHashMap` that an earlier release stored has lost its order already. If it is a field's initial value, or is declared as one, it keeps its order from there on.
One that lies deeper cannot be told from a `TreeMap`, and stays sorted until a method replaces it.
