# A resumed wait lapsed at its old limit

**Found by** the simulator, with seeds 110014327, 111023559 and 130009785. We first blamed the checker: 25a4b7f7 made it accept these
histories, and f50de1b7 added a sentence to the manual that allowed them. A review judged that a weaker promise, so the sentence is gone.

**How it showed.** A `take` with a wait limit of 4 s misses its deadline after 1 s, and is resumed with no limit. A second taker comes a
second later. Once the old limit has passed, two items are put, and the second taker gets the first. Others can also see the gap in which
the wait is withdrawn: a resumed arrival does not count at its barrier then. The manual promises that a given-up wait still counts and
is resumed under the new call's limit (`docs/calls.md`), and that takers are served in arrival order (`docs/objects.md`).

**Cause.** `ObjectHost.addWaiter` set a wait's limit from its first copy, and no later copy could extend it. The group withdrew the wait
at that limit, and the client hid the `WAIT_LIMIT` by making the call afresh (`RequestTracker.waitAgain`). That was the fix for
[a resumed wait that kept its old limit](resumed-wait-keeps-old-limit.md). The Python client had
[the same rule](resumed-wait-ignores-limit.md).

**Fix.** Both clients send a copy with the flag `EXTEND` as soon as they resume a wait under a later limit, named or not. It goes through the log and
moves the waiter's alarm, which it never sets back, so a late copy cannot end a wait. A repeated step looks new to its client, so
waiting steps have the flag once any call has been left in doubt. The relay has three duties (`ResumedCopies`):

- It clears the flag when the copy has joined the wait, or each of its own resends would start the limit again.
- It hands `LATER` on to the client. A wait keeps eight return addresses, and a poller's old copies would otherwise push each other out for ever.
- It answers `WITHDRAWN` if an unnamed wait had ended before the copy came. So the client can tell the old limit from its own without trusting two clocks to agree.

**What else was considered.** One copy with no limit would need none of that, with the client ending the wait on time. But the arrival of a client that
then died would count for good. Numbering the resumptions would add to every snapshot, and a rerun would number them from the start again.

**Cost.** Each such resumption takes a log entry, where it sent nothing.

**What cannot be fixed.** The old limit can pass before the copy arrives. The group then sees the same as if the wait had never been resumed, and
must withdraw it. The second call is a new one, as if it had been made a little later, which P2 allows. A named one that has a limit
gets the recorded `WAIT_LIMIT`.

**The checker.** So `History` still has to accept such a wait as two calls. It used to allow that for any resumed wait that lasted about as long as its
limit. Now `SimulatedClient` allows it only if the limit had passed when the wait was resumed, or a node told the client that a copy for that object came
too late (`LateResumptions`).

**Tests.** `ResumedWaitStoriesTest`, `WithdrawalsTest.aCopyExtendsALimitOnlyIfItAsksToAndNeverShortensIt` and
`test_a_take_that_is_resumed_with_a_longer_limit_keeps_its_place`.
