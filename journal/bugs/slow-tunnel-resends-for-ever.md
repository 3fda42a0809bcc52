# Through a slow tunnel, a large Python call was sent again until its deadline

**Found by** the independent test of the Python client.

**How it showed.** 16 MB through tunnels of 1.5 MB/s ended with `NO_ANSWER` after 75 s, with 133 MB sent.

**Cause.** Buffers took megabytes at once, and the ping waited behind them. The client took that for silence and moved, and forgot its alarms as fast as they came.

**Fix.** A large call that is sent again buys its connection time: as long as it would take at 4 MB/s, and four times as long after each further
move. Nor does the client go back to its first node meanwhile, which the test showed to cut uploads too. Watching the socket's queue
was suggested, but that cannot see into a tunnel's own buffers.

**Cost.** The first failover is as quick as before. A second during the same large call is noticed later.

**Test.** `test_connection.py::test_an_upload_that_buffers_hide_is_not_begun_again_for_ever`.

**Case.** `python/slow-tunnel-resends-for-ever`.
