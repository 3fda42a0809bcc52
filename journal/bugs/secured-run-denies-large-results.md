# A secured run denied every result of over 16 MiB

**Found by** the independent tests of the executor and of the operator's tools (`executor/secured-run-denies-large-results`).

**How it showed.** On a secured cluster, with no `storage=`, a call that returned 17 MiB did its work and then failed with `DENIED`. An exception of that size was replaced by a stand-in.

**Cause.** Before it stores a large result, a worker asks whether that can ever fit. The question about the cluster's capacity reads `$node`, which a run token may not. The question about the quota allowed for that refusal, and this one did not.

**Fix.** Both questions go through one function, for which a refusal means that no limit is known.

**Cost.** A result that could never fit then waited three minutes for room. `secured-result-waits-for-room.md` has the fix for that.

**Test.** `test_a_worker_with_a_run_token_stores_a_large_result_and_a_large_error` in `test_security.py`.
