# A run stalled when a result took its namespace over the quota

**Found by** the independent test of memory and quotas, in the case `run-hangs-on-unannounced-result`. 0.5.0 has it too.

**How it showed.** Five workers returned results of 7 MB under a quota of 8 MiB. After a few calls none ended, and three minutes later the run broke.

**Cause.** A stored result left no room to announce it. Only the driver could free it, and the driver waited for the announcement.

**Fix.** A worker counts each refusal of an announcement, of a call's duration or of its wait for a call, as it did for large data. A driver that has heard nothing for a second reads that count,
and if it has changed, collects the outcomes of its posted calls. Looking after every quiet second was rejected, since tens of thousands of calls may be posted.

**Cost.** An idle driver makes one more read each second. These refusals too make the run keep fewer calls and results for a minute.

**Tests.** `test_a_result_is_collected_when_its_worker_has_no_room_to_announce_it` in `python/tests/test_run.py`.
