# A named call that was repeated after `to_thread` counted twice

**Found by** the independent test of suspected wrong answers, as `suspects/repeat-after-to-thread-counts-twice` (A31).

**How it showed.** A named worker timed out on `asyncio.to_thread(counter.add)` while its node was paused, and repeated the call. The counter was 2.

**Cause.** The thread's call goes on, and the repeat queued behind it under the next number.

**Options.** The client sees the same calls from this program as from two threads that each mean to add 1, which the manual allows.

| Option | Result |
|---|---|
| Let the repeat join the first call | It swallows a call that was meant. |
| Refuse every equal call while one is under way | It refuses `gather` of equal adds, pools of threads that count, and Java's pipelines. |
| Refuse an equal change if the line has stood still for 150 ms, unless its callers have taken turns before | It landed first, and was taken back. A new independent test of the clients showed that an ordinary failover then failed sound workers whose threads count together, and `test_faults.py` failed so on a busy machine. A read just before the repeat also let that through. |
| Find the caller's future on the stack, and see whether it was cancelled | Chosen. It never refuses a caller that is still awaited. It rests on private fields of `asyncio` and `concurrent.futures`, and sees nothing if those change. |

**Fix.** Python refuses a numbered change, alone or in a chain, that equals one under way on an executor's thread whose asyncio future has been cancelled (`_left_threads.py`). That covers `wait_for`, `timeout` and `cancel` around `to_thread` and `run_in_executor`.
In all other cases both clients make the call, and log one warning if an equal change of another caller has been stalled for 150 ms.

Java can see more. A future from `thenApply` or the like is now a `DerivedFuture`, whose timeout, interrupt or cancellation marks its call as unread. That refusal lasts beyond the call's answer, and needs no clock.
While the call has ended and that future has not, its stages have the outcome, and nothing is refused. The same test of the clients had found that a polled `thenComposeAsync` failed after a stall.

**Still open.** A timeout of an executor's `Future.result`, of `asyncio.wait` or around `shield` leaves no mark, and neither does dropping a result that has come. Such a program makes the same calls at the same times as two callers that each mean to add 1,
so its repeat counts twice. `test_a_call_counts_once_if_it_is_repeated_after_a_wait_that_cancels_nothing` is expected to fail. The one fix left is to refuse all equal numbered changes of concurrent callers, which breaks programs that the manual allows.

**Cost.** A named blocking client walks its stack once for each call, if asyncio and a pool of threads have been imported. That was not timed.

**Tests.** `test_doubtful_changes.py`, and the tests of derived futures and of other threads in `InterruptsTest`.
