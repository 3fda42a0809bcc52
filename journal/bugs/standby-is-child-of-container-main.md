# A Python process that adopts orphans waited for its standby for ever

**Found by** the independent test of clients, leases and checkpoints, in the case `standby-is-child-of-container-main`.

**How it showed.** In a subreaper, which adopts orphans as a container's first process does, `os.wait` never ran out of children once the program had held a lease. Each joined `multiprocessing` child that had held one also left a zombie.

**Cause.** The standby is started as an orphan, so such a program adopts it, and it lived as long as its holder.

**Fix.** A standby that its holder has adopted ends after four seconds with no lease. It first shuts its inbox and reads what is left, so each grant either reaches it or fails and starts another. The holder reaps it at the next start.

A child that ends by `os._exit` or a signal cannot reap its standby, so the adopter does. Standbys name themselves `muster-standby`, which Linux still shows of a zombie. A process that finds itself an adopter,
when it imports the client or forks, starts a thread that reaps children of that name once a second, and no others.

**Still open.** An adopter that never imports the client keeps the zombies, and so does one that becomes a subreaper later and starts children only with `subprocess`. The first has no fix.
Only a parent can reap a process. The topmost of a holder's helpers is either an orphan already, or becomes one when the holder ends without running code, so its parent is the adopter, where none of our code runs.
An init process, as from `docker run --init`, avoids them.

**Cost.** Such a program starts a standby again after each idle spell. It also has a thread, of which Python 3.12 warns at a fork.

**Tests.** `test_no_lease_goes_without_a_standby` and `test_joined_children_leave_no_standbys_to_a_parent_that_adopts_orphans` in `python/tests/test_standby.py`.
`test_nor_do_they_to_one_that_never_imports_muster` is expected to fail.
