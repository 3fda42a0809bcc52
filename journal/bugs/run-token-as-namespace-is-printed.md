# A token in the wrong setting was printed

**Found by** the independent test of the Redis port and access, in its case `ports/run-token-as-namespace-is-printed`.

**How it showed.** A run token that was given as a namespace was quoted by the worker, two commands and the Redis port.

**Cause.** Errors quote what they were given, and the worker's own message asked for "its run's token" there.

**Fix.** Tokens are blanked where errors are made or shown: in both clients' errors and settings, the Redis port's replies and the command line.
Stored results are unchanged, so old logs replay as before. Clients refuse to create a namespace whose name is a run token.

**Cost.** A worker's token cannot be told from a SHA-256 digest, so errors show only the first six digits of either.

**Tests.** `SecretsInErrorsTest`, `SecurityIT.noErrorQuotesAMisplacedToken`, and `test_a_token_in_the_wrong_setting_is_not_quoted` in
`python/tests/test_security.py`.
