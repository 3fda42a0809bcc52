# `callAsync` silently dropped a function's work on its result

**Found by** the tester of clients and connectors, as a lead.

**How it showed.** `callAsync(box -> box.add(1) * 100)` gave 6, not 600. Only the Javadoc forbade it.

**Cause.** The function runs once, on a recorder, and what it returned was ignored.

**Fix.** The recorder answers with a stand-in, and a function that returns anything else, apart from null, is refused before the call is sent. That catches arithmetic, negation and joined text.
It cannot catch a function that leaves the stand-in as it is, such as `Math.min(result, 5)`, as a tester showed (`v-runs-call-async-still-drops-a-cap`), and the Javadoc still forbids those.
Only running the function again on the true result would, and that would repeat its side effects.

**Test.** `ContractTest.oneThatWorksOnTheResultIsRefused` fails without it.
