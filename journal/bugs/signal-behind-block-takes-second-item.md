# A signal behind a settled request made its repeat a new call

**Found by** the tester of the core, in `w-core-signal-behind-block-takes-second-item`, and by reading for `run(then_get=)`.

**How it showed.** A signal's exception came inside the exit of a named worker's `receive` block, after its confirm. The repeated block confirmed a second item.
After the numbered read of `run(then_get=)`, the repeat would read again under the next number, and so a rerun would get `DIVERGED`.

**Cause.** Both ran Python code after the driver had handed the outcome over: `suppress.__exit__`, and the generator that had yielded the read. Nothing gives a request up there.

**Fix.** Each sends its request as its last act, as a chain's block and every plain method do. The other callers of the driver send only the client's own requests, which have no numbers.

**Test.** `test_no_function_runs_between_a_last_outcome_and_its_caller`, which fails for both without it.

**What has no fix.** The client has a last instruction, and the caller stores the outcome in a later one. Take two runs: in one, the exception comes between those two and the caller repeats its call;
in the other, the call returns and the caller makes an equal, new one. The client runs the same instructions in both, so it must treat both alike. Python 3.12 looks for signals only as a function begins,
at a loop's end and after a call into C, so little of that window is left, but a block's exit is called through C. Older versions look more often.
`test_a_repeat_counts_once_if_a_signal_comes_just_as_its_call_returns` is expected to fail, and the README has a row.
