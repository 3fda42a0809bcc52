# A first lease could hang under gevent

**Found by** `test_leases.py`, on a busy machine. No release had it.

**How it showed.** A holder under gevent never got its permit.

**Cause.** The shell that starts the standby ended before gevent began to watch it, and gevent's `waitpid` then waited for ever.

**Fix.** The shell is started and reaped by the `posix` module, which gevent does not patch.

**Tests.** `test_a_standby_starts_under_gevent_though_its_shell_has_already_ended`.
