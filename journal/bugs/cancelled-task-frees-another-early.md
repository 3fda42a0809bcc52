# Python asyncio: a task whose barrier wait times out as it is released lets another task pass the next round early

**Severity: wrong answer in plain use, no fault.** Breaks P4 and P2. Seen on db36e382 within a second (13 rounds); the control ran 1,359 rounds clean.

Three tasks share one `AsyncClient`. Each is an anonymous party, and repeats its own wait in its own task after `asyncio.wait_for` times out,
just as docs/python-client.md says. One passes its round 13 with the number 12, before a third party has begun round 13.

**Cause.** `_engine/arrivals.py`, `Arrivals.left`. A and B are released in one turn, so their `_Company` is deleted. A's timeout fires before A wakes, so
`give_up` puts its served call in the ledger, and `left` makes a *new* company ("Its caller has given up after its release"), with no `parties` and
`releases == 0`. B's wait for the next round passes both guards in `choose`, and takes A's release. gevent's timeouts and signals should reach the same branch (not tried).

**38ae9627 has it too** (the script fails there, in Python). So it is what remains of the shared-client bug of table 2, and no regression.

**Found by** the independent test of the fixes for wrong answers.

**Fix.** An arrival keeps its caller, also when it is given up after its release, and no other gets it.
[The rule](../anonymous-parties.md) has the proof and the cost.

**Tests.** `test_generated_parties.py`.
