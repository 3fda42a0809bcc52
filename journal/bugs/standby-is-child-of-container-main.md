# A Python process that adopts orphans waited for its standby for ever

**Found by** the independent test of clients, leases and checkpoints, in the case `standby-is-child-of-container-main`.

**How it showed.** In a subreaper, which adopts orphans as a container's first process does, `os.wait` never ran out of children once the program had held a lease. Each joined `multiprocessing` child that had held one also left a zombie.

**Cause.** The standby is started as an orphan, so such a program adopts it, and it lived as long as its holder.

**Fix.** A standby that its holder has adopted ends after four seconds with no lease. It first shuts its inbox and reads what is left, so each grant either reaches it or fails and starts another. The holder reaps it at the next start.

The zombies of children's standbys remain an open bug. A child that ends by `os._exit` or a signal cannot reap its standby, and the adopter may never have imported the client. An init process, as from `docker run --init`, avoids them.

**Cost.** Such a program starts a standby again after each idle spell.

**Tests.** `test_no_lease_goes_without_a_standby` in `python/tests/test_standby.py`, and `test_joined_children_leave_no_standbys_to_a_parent_that_adopts_orphans`, which is expected to fail.
