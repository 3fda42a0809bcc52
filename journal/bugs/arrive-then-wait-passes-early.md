# Both clients: a thread that passed a round by `arrive` takes another thread's kept release, and passes the next round alone

**Severity: wrong answer, no fault; needs mixed use of `arrive` and `await` on a shared client.** Breaks P4. Repeats every time on db36e382, in Python (script) and Java (same steps).

Threads A and B share a client at a barrier of 3. A misses its deadline in round 0. B passes round 0 with `arrive` and `wait_for`. Before A repeats, B calls `wait`
for round 1, and gets 0 at once, alone. docs/python-client.md says that "a repeat that could be another party's raises `RuntimeError`".

**Cause.** `Parties` (Java) and `Arrivals` (Python) count only releases of anonymous `await`s, so `lastRound` / `releases` did not move, and B is taken for A on a new thread.
By the code, the same holds for a thread that was no party of round 0 at all, which is given A's release although the manual says a repeat must be in the same thread.


**38ae9627 has it too** (the script fails there, in Python). So it is what remains of the shared-client bug of table 2, and no regression.

**Found by** the independent test of the fixes for wrong answers.

**Fix.** No other thread gets a given-up arrival. An `arrive` shows its thread to be another party, and counts as a pass.
[The rule](../anonymous-parties.md) has the proof and the cost.

**Tests.** `SharedBarrierTest`, `GeneratedPartiesTest` and `test_generated_parties.py`.
