# Seeded programs stopped repeating

**Found by** a new independent test of runs, in `seeded-programs-stop-repeating`. No release had it.

**How it showed.** After `numpy.random.seed(0)`, scikit-learn's LDA gave another result each time. `rng.seed(1)` before each of three experiments gave three different draws. Both repeated under 0.7.0.

**Cause.** The fix for [equal draws](calls-draw-same-random-numbers.md) swapped a library's generator for the worker's unseeded one even where it was an argument. It also let a worker go on drawing from its copy of the script's generator,
so results depended on which worker took a call, and seeding again to the same state changed nothing.

**Options.**

| Option | Verdict |
|---|---|
| Copy every generator, as 0.7.0 did | With `rng = default_rng(42)` in a global, all calls draw the same numbers again. |
| Copy only those that were seeded | A `random.Random` does not tell, and that program would be wrong too. |
| Seed each call by a draw from the driver's generator | The driver's own numbers would change, even where a call only uses `norm.pdf`. |
| **Count the calls that have had each state** | Built. |

**Fix.** An argument is copied. For a generator in the script's variables, or behind one of a library's functions, the first call gets a copy, and each later one a generator seeded from that state and its turn.
A library's generator keeps its identity in the worker and has that state only during the call, so `numpy.random.seed(n)` in a call still governs `norm.rvs()`.

Seeding again gives the very state that was counted before. To tell the two apart, the first call flips a bit of the driver's generator that no draw depends on. The test checks 1,500 later draws for each kind. PyTorch's generator is copied, as in 0.7.0.

**Cost.** Each such call pickles and hashes its generator in the driver. `getstate()` shows the flipped bit. If another thread draws from a `random.Random` in the instant of the flip, that draw comes twice; NumPy's are locked.
joblib sizes its batches by time, and a batch is one call, so give it `batch_size=` to repeat such draws, as under 0.7.0.

**Test.** In `test_run_surroundings.py`: `test_seeded_calls_draw_different_numbers_and_repeat_them`, `test_a_librarys_generator_is_copied_as_an_argument` and `test_a_call_can_seed_imported_functions_and_leaves_no_seed_behind`.
