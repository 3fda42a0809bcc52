# The trial of a deployed state refused what the user's own code does

**Found by** the independent test of the state, as the case `normalizing-record-locks-object`. It came with [the trial](acknowledged-call-locks-deployed-object.md), and was never released.

**How it showed.** A record's constructor divided a vector by its length. Doing so again often moves the last bit, so 9 of 40 calls failed, and an object of 0.5.0
with 100 such vectors failed every change. So did a queue whose comparator never gives 0, an accessor that gives an empty list for null, and a comparator with a cache.

**Cause.** `Likeness` took every difference for the store's fault, and judged fields that the call had not harmed.

**Fix.** Two rules.

1. What the user's code does by itself is no difference. Where a record differs, `Remaking` runs its accessors and constructor on the live one, with no storing between
   them, and excuses the components that this changes. The others are still judged. The record must [settle](record-compounds-inside-containers.md), so `cents *= 100` is still refused. Items that
   swap places pass if the comparator says the same of them both ways. Of a comparator's parts, only those that read the instance or a field's container are compared.
   Primitive fields are set again after sorting, so a comparator may count in one.
2. A call is refused only for a field that it newly spoils. If there is a difference, the state before the call gets the same trial, and fields that differ there too pass.
   So a call that changes nothing else can no longer fail for a difference. A new object gets no such excuse. Initial values that do not come back now fail only new objects,
   and a wrapped queue whose comparator throws on its stored items opens as the plain queue that 0.5.0 took it for.

A tolerance for doubles was the other option. It has no right size near zero, and does nothing for the other cases.

**Cost.** A call that meets a difference runs such records' constructors once or twice more. One that is refused, or excused by the second rule, restores two more states.
A field that is excused has no check but that it can be read, as in 0.5.0.

**Two leads of the same test.** `Likeness` matched a set's items by the JDK's hash codes, so 8,000 longs with one code took over 200 ms. It now hashes all bits
(`itemsWhoseHashCodesCollideAreToldApart`). And new `Integer`s in an `Object`, or `LinkedList`s as queues, take more room than in 0.5.0, which the changelog now says.
Those that 0.5.0 stored come back as `Long`s and `ArrayDeque`s, and so do not grow.

**Still refused.** A call that changes what sorts the items in a collection, so that they would move, fails in stored objects too, as when priorities age with a clock field.
So does one that empties a cache in a field which sorting fills again. The changelog gives the step. A `transient` field still fails all calls until a deploy.
A view of a set with a comparator was refused too, until [its own fix](view-of-sorted-field-is-refused.md).

**Test.** `LikePlainObjectTest`: the last eight rows of `whatTheManualAllowsIsKept`, and `whatAReleaseStoredIsNotLockedButTakesNoNewHarm`.
