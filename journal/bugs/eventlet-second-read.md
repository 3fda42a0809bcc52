# A socket was closed inside eventlet's `select`

**Found by** one failure of `test_green_threads_share_a_client` on a starved machine. 0.6.0 has the same code.

**How it showed.** Two green threads' calls failed with "Second simultaneous read", and the others went on.

**Cause.** The leader waited in eventlet's `select` to read and write one socket. A follower's turn gave that connection up and closed it.
When the leader woke, eventlet removed its first listener, failed to change the closed descriptor in epoll, and never removed the rest. So the alarm kept a listener, and each later wait was refused until the hub dropped it.

**A wrong guess.** A follower that takes over from a stalled leader gives the same error, and was the suspect. But eventlet fires timers in their order, so a leader in `select` has a turn before a follower's third sleep ends.
Neither busy green threads nor 37 runs under `SIGSTOP` brought it about. The clue was that only the variant with a host's name had failed, which does not reopen the descriptor at once.

**Fix.** The client listens at the hub by itself, and stops before any socket is closed or another thread leads. A copy of each descriptor would have done too, but costs descriptors, of which a worker has few.

**Test.** `test_eventlet.py` has both ways.
