# A named client's given-up poll took an item after a clean close

**Found by** the independent test of the core.

**How it showed.** Named workers polled empty queues through a paused node, missed their deadline and closed without an error. Items were
put later. When the node went on, 16 of 24 were gone into the workers' records.

**Cause.** Both clients withdrew a `poll` only under a generated id, although the manual promises it of every client.

**Fix.** A named `poll`, and a chain that has one, gives an attempt and is withdrawn like a `take`. `close` reports an item that it
had taken already, which stays for the rerun. A poll that found nothing is not reported. The nodes are unchanged.

**Cost.** Such a call is four bytes longer. `close` waits up to two seconds for its withdrawal, and throws if that goes unanswered, as it does while
the chain waits at a barrier. A node that has no room to pass on a call with an attempt answers `NO_ROOM` without looking for its record, as for a `take`.

**Tests.** `test_a_late_copy_of_a_named_poll_takes_nothing_after_a_clean_close`, and in both clients the traces "closing withdraws a named client's poll
that was given up, and reports only an item" and "closing withdraws a chain that has yet to poll".
