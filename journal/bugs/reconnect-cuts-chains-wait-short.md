# A reconnection cut a chain's wait short

**Found by** the independent test of the clients, in its case `clients/reconnect-cuts-chains-wait-short`.

**How it showed.** Under a limit of ten seconds, a chain's first wait took eight. Its node died during the second, which then got `WAIT_LIMIT` at
once, in every run.

**Cause.** A node gives each wait the limit in its header, but a client counted one limit from the chain's start for all its copies. The default
deadline allowed for only one limit too.

**Fix.** The limit's clock starts again whenever a call is seen to succeed. A copy gives the remainder to the first unfinished wait, and the whole
limit to later ones. Sending the whole limit for all would let reconnections prolong a wait for ever. The default deadline allows a limit for each
wait.

**Tests.** `RerunStoriesTest.eachWaitOfAChainHasItsWholeLimitAndNoMoreThroughReconnections`.

**Python's client** has the same fix, shown by `test_each_of_a_chains_waits_has_the_whole_limit_and_no_more` in `python/tests/test_places.py`.
