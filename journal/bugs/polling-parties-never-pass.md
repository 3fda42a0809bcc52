# Both clients: threads that share a client and poll a barrier with short deadlines never pass it

**Severity: hang, no fault.** Breaks C9 ("after a deadline an arrival still counts") and the new text of docs/calls.md ("parties may share a client if each is a thread that
blocks, and repeats its own arrival") and docs/python-client.md. It is the "or never" of table 2's shared-client bug. Repeats every time on db36e382, in Python (script) and Java.

Two threads each wait at a barrier of 2 with a deadline of 0.1 s, work for 0.9 s, and repeat. They are never blocked at the same moment. After 8 tries each, `waiting` is 1 and nobody has passed.

**Cause.** Threads become "different parties" only by being at the barrier together (`Parties.arrived`, `Arrivals.begun`). Until then each takes over the other's given-up arrival.
Python forgets the company after each round, so there it can happen in any round. The journal names this case as its reason against "always taking over", but it remains.


**38ae9627 has it too** (the script fails there, in Python). So it is what remains of the shared-client bug of table 2, and no regression.

**Found by** the independent test of the fixes for wrong answers.

**Fix.** The second thread's wait is held until the first repeats, and is then counted. If it ends before that, it is refused with advice.
[The rule](../anonymous-parties.md) has the proof and the cost.

**Tests.** `SharedBarrierTest` and `test_given_up_waits.py`.
