# A Python client with many loops let their leases lapse

**Found by** the independent test of sets of tasks.

**How it showed.** One client ran 3,000 loops, 4 ms from its node, and over 2,500 leases lapsed. From reading, any unexpected exception
would also have ended the renewing thread for good, which a test confirmed.

**Cause.** The thread waited for each renewal before it sent the next, and caught only Muster's own errors.

**Fix.** It sends all that are due together, and logs an exception and goes on.

**Cost.** None.

**Tests.** `test_the_leases_of_many_loops_are_renewed_together` and `test_one_renewal_that_throws_stops_no_others`.

**Case.** `sets/many-loops-lose-leases`.
