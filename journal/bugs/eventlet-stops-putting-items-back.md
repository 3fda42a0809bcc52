# Under eventlet, one timeout stopped all later put-backs

**Found by** an independent test of the clients, in the case `eventlet-stops-putting-items-back`.

**How it showed.** A worker polled with `eventlet.Timeout`. The item of a later take that timed out during its confirm was then in no queue and with no caller, until the worker's next call.

**Cause.** The thread that takes an idle client's turns looked at the socket while a new caller was waiting for it. Eventlet allows a socket one reader, and raised. The thread died while it was still registered, so no other was started.

**Fix.** That look never waits, so it uses the system's own `poll`, of which eventlet knows nothing.

**Tests.** `test_so_does_a_green_one_whose_earlier_takes_timed_out` in `python/tests/test_closing.py`.
