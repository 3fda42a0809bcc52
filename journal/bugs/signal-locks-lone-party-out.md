# Two interrupts locked a lone party out of its barrier

**Found by** the independent test of the clients' fixes.

**How it showed.** A Python thread with a client of its own repeated a barrier's wait after each `KeyboardInterrupt`. After some hundreds of
them, every repeat was refused with "cannot tell whose wait this is".

**Cause.** One interrupt came after an arrival had begun and before its call had an owner. Nothing ended that arrival, so from its next on the
thread was thought to run several parties. A later interrupt made the party's own release look like another's, which such a thread may not pass.

**Fix.** Recovery from an interrupt ends the arrivals that no call has.

**Cost.** None.

**Tests.** `test_two_interrupts_do_not_lock_a_lone_party_out_of_its_barrier` in `test_interrupts.py`.

**What is left.** The second interrupt alone can still get a caller refused that really has had two arrivals at once. That was not tried.
