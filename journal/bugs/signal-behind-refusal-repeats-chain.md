# A signal just after a chain's refusal made its repeat count twice

**Found by** the tester of the core, in `w-core-signal-behind-refusal-repeats-chain`.

**How it showed.** A named Python worker's chain added 1 and then broke. A signal's exception came inside the library, and the worker repeated the chain, as the manual says. About one in a thousand such repeats added again.

**Cause.** `Session.run` looked for debts to wind up while the refusal was on its way out. That was past the handler that gives an interrupted request up, so the chain had been settled though its caller never saw that.

**Fix.** The blocking driver looks itself, inside that handler's reach. No function of the client runs between there and the caller.

**Test.** `test_a_broken_chain_counts_once_wherever_a_signal_follows_its_refusal` raises at each call that follows the refusal, and fails without it.
