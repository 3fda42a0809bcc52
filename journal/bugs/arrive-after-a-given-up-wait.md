# One worker opened a barrier of two

**Found by** the independent test of suspected wrong answers, as `suspects/arrive-after-given-up-wait-opens-barrier` (A36).

**How it showed.** A worker's anonymous wait missed its deadline. Its second wait was refused, with the advice to use `arrive` and `wait_for`. It did, and the barrier opened with one of two workers there.

**Cause.** Both clients refused only a second *wait* at a barrier that was in doubt. An `arrive` counts just the same.

**Fix.** Both refuse either kind of anonymous arrival there, also after a given-up `arrive`, and advise `wait_for` or a party's name.

**A wrong guess.** `arrive` was the only anonymous way on to the next round. So a first version also ended the doubt once a caller had waited for the round in which the given-up wait counted.
`test_generated_parties.py` broke that at its first seed: the caller who waited was another party of the same client, and the first one's repeat then counted in the next round.

**Cost.** After a given-up arrival, that client's parties must give their names at that barrier, until it deletes the barrier.

**Tests.** Two traces in docs/protocol-traces.txt, which both clients follow, and `test_a_barrier_where_an_arrival_was_given_up_takes_no_anonymous_arrival_from_any_thread`.
