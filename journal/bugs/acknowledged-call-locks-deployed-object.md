# A deployed call stored a state that did not come back

**Found by** the independent test of the core, as the case `acknowledged-call-locks-deployed-object`. 0.5.0 has it too.

**How it showed.** A method removed a key that a `PriorityQueue`'s comparator needed, or emptied a list that its record's constructor
required. The call was acknowledged, and every later one failed.

**Cause.** A state was stored without being read back. Three earlier fixes each added a check for one way of not coming back, and this
test found four more: `sorted-set-drops-items-that-are-equal`, `tie-makes-sorted-field-unsorted`, `integer-in-object-field-changes` and
`wrapped-collection-loses-its-kind`.

**Fix.** One rule: each new state is restored on trial, and `Likeness` compares the result with the live instance. If they differ, the call
fails, names the field and changes nothing. It goes by structure, and never asks the deployed `equals`. It covers classes of values, records'
fields, containers' kinds and orders, and whether a comparator reads the same containers. The only differences that pass are the manual's: a
map is a `TreeMap`, an unordered set gets an order, wrappers and views become plain copies, and nothing is shared. Initial values get the same trial
when a jar is loaded. A jar that fails it is refused, and one that is already deployed fails its calls and keeps its objects, as with `transient` fields.
The checks for a tie, for an order in an `Object` and for a collection of one's own class are gone from `Conversion`.

The trial has the next call's limits, and not what is left of this call's. Measuring it showed another way to lock an object: restoring
records allocates 51 to 131 times the state's bytes, which was charged to the call's 64 MiB. Only methods and constructors of the class are charged now.

No `LogRules` switch was needed. Logs hold outcomes, and those of releases are not run again as a check.

**Cost.** The median time of a changing call through `CodeProcess`, in three alternate runs at a load of 50 to 100:

| State | Before | After |
|---|---|---|
| A counter | 12 to 116 µs | 12 to 61 µs |
| A map of 100 | 101 to 107 µs | 88 to 115 µs |
| A map of 70,000 | 195 to 215 ms | 153 to 181 ms |
| A set of 50,000 records | 168 to 203 ms | 176 to 197 ms |
| 100,000 items with a comparator | 105 to 135 ms | 204 to 217 ms |
| 240,000 lists | 155 to 220 ms | 393 to 474 ms |
| 170,000 maps | 124 to 219 ms | 457 to 612 ms |

So the cost is lost in the noise for small objects, and is up to five times for a mebibyte of tiny containers. `@ReadOnly` calls have no trial.
A program that changes what sorts an item while it is in a collection used to be sorted again between calls, unlike the plain object. It is now refused.

**Old states.** 17,400 states that 0.5.0 wrote for 600 generated classes were given their next call. No class that follows the manual failed a
call that 0.5.0 had answered. Of the other classes, those whose initial values do not come back must be deployed again. One more no longer opened: its
`PriorityQueue`, in a wrapper, held an item on which its comparator threw. 0.5.0 had read it as a plain queue. Both were [mended later](normalizing-record-locks-object.md), with other objects that the trial had locked.

**Not covered.** An item that is changed inside a hash set is found again after the call, where the plain object's behaviour is unspecified.

**Test.** `LikePlainObjectTest`. `generatedFieldsAndCalls` compares 120 seeded classes with their plain objects over 30 calls each, and
allows no refusal in the half that follow the manual. It also passed for 1,200 classes, with `-Dtypes.batches=20`.
