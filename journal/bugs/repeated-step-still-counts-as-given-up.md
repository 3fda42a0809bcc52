# An interrupt gave up again a step that had long been repeated

**Found by** the independent test of the last fixes, as `repeated-step-still-counts-as-given-up`. Only Python has it.

**How it showed.** A signal's exception interrupted a keyed `receive`, which the worker repeated and confirmed. After a later interrupt, a call without a key was refused, since that step had "no outcome".
It struck about one step in 1,000 under constant interrupts.

**Cause.** The first `receive` was still giving its lease back. An interrupt starts every wind-up again from the top, and this one began by leaving the program, so it marked the key as given up once more.
By reading, the same could fail the calls that were queued, drop the repeat's item, or owe a confirm's lost item again after a `resume`.

**Fix.** A recorded request's wind-up has two parts. It leaves the program once, or once more if its caller gives up later, and only the return of its lease is repeated.

**Test.** `test_an_interrupt_does_not_give_up_again_a_step_that_has_been_repeated` in `python/tests/test_reruns.py`.
