# An asyncio call after a long computation was `EXPIRED`

**Found by** the independent test of the Python client.

**How it showed.** A worker took a job of 100 KB and computed for 150 s. Its next call failed in a healthy cluster, 4 times of 4.

**Cause.** The reply to the job's receipt had waited in the socket. Its cluster time passed for fresh, so the call got an old stamp and
went into a connection that had ended. A retry must keep its stamp.

**Fix.** After five seconds without a turn, both drivers read all that has come, and then take the time only from a pong.

**Cost.** The first call after such a pause can wait for one more round trip.

**Tests.** In `test_connection.py`: `test_an_async_call_after_a_pause_is_not_sent_into_the_connection_that_ended` and
`test_a_reply_that_may_have_waited_through_a_pause_gives_no_stamp`.

**Case.** `python/async-pause-expires-next-call`.
