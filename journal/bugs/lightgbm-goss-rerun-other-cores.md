# With GOSS, a rerun on other cores changed the model

**Found by** the independent test of the Python client and LightGBM.

**How it showed.** All ranks returned another model than the undisturbed one, with no error. After a later kill the rerun failed instead.

**Cause.** GOSS picks its rows within each thread's block, and the number of threads was left to the machine.

**Fix.** Each rank's first run stores its number of threads in an early collective, and a rerun takes that. The same is done for
`force_row_wise`, whose histograms are added up by those blocks, though no difference was seen there. Requiring `num_threads` would have
broken working programs. **Cost:** such a rerun on a smaller machine has more threads than cores.

**Test.** `test_a_rerun_on_other_cores_samples_the_same_rows`.

**Case.** `python/lightgbm-goss-rerun-other-cores`.
