# A running client did not notice that a method had become `@Blocking`

**Found by** reading the fix for [the generic call](timed-out-deployed-wait-stays.md).

**How it showed.** A client called `draw` while it did not wait. After a deploy that made it `@Blocking`, each repeat after a deadline left a wait of its own, and a later
payment was drawn for nobody. After the opposite deploy, a call that was given up would be taken over by the next equal one, which then did not run.

**Cause.** Both clients kept the answer to `$waits` for good. The Redis port keeps none, since it treats every deployed method as one that may wait, and the command line asks for each call.

**Fix.** An answer holds until a second after the client asked, and `muster deploy` waits that second if it has changed a type's methods. A call that equals a wait which was given up takes it over without asking.
A call that begins before `deploy` returns may be handled as either version's. A Java proxy goes by the interface that its program was compiled with.

**What else was considered.** The group could refuse a call whose client has the wrong idea of it. That needs no clock, but the header has no flag left, and it would change how logged calls apply.

**Cost.** An unnamed client's generic call of a deployed method takes a second round trip if the client has not asked about that method in the last second. Such a deploy takes a second longer.

**Tests.** Two traces in `docs/protocol-traces.txt`, from "a generic call asks again after a second", which both clients run.
