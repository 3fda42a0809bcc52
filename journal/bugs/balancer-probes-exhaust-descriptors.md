# Python clients that started together behind a load balancer ran out of descriptors

**Found by** the independent test of the user's jobs. Release 0.3.0 did not have it.

**How it showed.** 300 clients started at once in a process with 1,024 descriptors. About 60 of their first calls raised a bare `OSError`.

**Cause.** Each [greets a balancer six more times](known-two-clusters-behind-balancer.md), which used up the descriptors for a moment. A connection that cannot be
opened is tried again, but the pair of sockets by which a client's threads wake each other was not.

**Fix.** A client that cannot get that pair looks for work every 10 ms until it can.

**What else was considered.** Greeting one at a time, or a bound for the process, would let more calls go out before a second cluster is noticed.

**Cost.** None. The program's own files can still meet the limit in that moment, which the changelog's upgrade steps say.

**Test.** `test_one_descriptor_is_enough_behind_a_balancer` in `test_addresses.py`.
