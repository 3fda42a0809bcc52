# An asynchronous barrier wait changed its place in a rerun

**Found by** the independent test of the clients' fixes.

**How it showed.** A named `AsyncClient` gathered a barrier's wait and an add, and then branched on a read. An earlier call was still under
way in the first run only. The rerun's read saw the present, and both branches counted. 0.3.0 did not do this.

**Cause.** While other calls are under way, an arrival is put off for two steps of the loop, so that a cancelled wait can give up first.
The calls behind it overtook it meanwhile, and were numbered first.

**Fix.** Every call that begins behind one that is put off is put off as long, so calls reach the engine in the order in which they began.

**Cost.** Those calls take two more steps of the loop.

**Tests.** `test_an_arrival_keeps_its_place_whether_or_not_another_call_is_under_way` in `test_reruns.py`.
