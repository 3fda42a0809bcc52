# A failed launch logged the run token

**Found by** the independent test of the Redis port and access, in its case `ports/failed-launch-logs-run-token`.

**How it showed.** A launch that passed the token to `env` failed, and the token was in the log seven times and in the futures' error.

**Cause.** The launch's exception was quoted, and was the error's cause.

**Fix.** Tokens are blanked in both, and the cause is now the traceback as text. The same goes for the exceptions and tracebacks that calls and tasks
store.

**Tests.** `test_no_run_token_is_quoted_from_a_failed_launch_call_or_task` in `python/tests/test_run_calls.py`, and
`TasksTest.aFailureIsReportedWithoutTheTokenThatItQuotes`.
