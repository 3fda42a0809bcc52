# Threads or tasks that shared a Python client passed a barrier early

**Found by** the independent test of the siblings of known bugs.

**How it showed.** Two of three parties shared a client. One missed its deadline and paused, the round opened, and the other's next
arrival returned at once with that release: 3 early releases in 3 rounds with threads, and 2 with tasks.

**Cause.** A given-up wait went to the next request with the same bytes, whoever made it.

**Fix.** An anonymous arrival belongs to the thread that made it, or to the task that called `wait`, which is known before `wait_for`
can wrap the call. Callers that have been at a barrier together are parties of their own, and never get each other's arrivals. Another
caller may take one over only if nobody on this client has been released since it was made, and is otherwise refused.

**Cost.** Parties that share a client and repeat their waits from ever new threads or tasks get a `RuntimeError`, and need named arrivals.
A pool that runs several parties on the same threads in turn cannot be told from one party for each thread.

**Later.** This fix had holes, and [one rule](../anonymous-parties.md) has replaced it.

**Tests.** The first four of `test_given_up_waits.py`.

**Case.** `siblings/python-shared-client-passes-barrier-early`.
