# A named call that was repeated after `to_thread` counted twice

**Found by** the independent test of suspected wrong answers, as `suspects/repeat-after-to-thread-counts-twice` (A31).

**How it showed.** A named worker timed out on `asyncio.to_thread(counter.add)` while its node was paused, and repeated the call. The counter was 2.

**Cause.** The thread's call goes on, and the repeat queued behind it under the next number.

**Options.** The client sees the same calls from this program as from two threads that each mean to add 1, which the manual allows.

| Option | Result |
|---|---|
| Let the repeat join the first call | It swallows a call that was meant. |
| Refuse every equal call while one is under way | It refuses `gather` of equal adds, pools of threads that count, and Java's pipelines. |
| Find the caller's future on the stack, and see whether it was cancelled | It rests on private fields of `asyncio` and `concurrent.futures`, and a timeout of `Future.result` or `asyncio.wait` leaves no mark there. |
| Refuse an equal change only where it looks like a repeat | Chosen. |

**Fix.** A repeat follows a wait. So both clients refuse a numbered change, alone or in a chain, that equals one under way, if no call has joined the line for 150 ms, and that change is not the one at which callers were last seen to take turns.
Calls that begin together pass, and so do callers that take turns at one call, however long a node then stalls. `test_faults.py` has such a program, with two threads beside a killed node, so that exemption outlasts an empty line. In Java, a thread's own asynchronous calls never refuse each other.
Tasks that begin in one step of their event loop count as together: a first version went by the clock alone, and would have refused a `gather` that takes 150 ms to begin.
The line is searched at most once in 150 ms.

Java can see more. A future from `thenApply` or the like is now a `DerivedFuture`, whose timeout, interrupt or cancellation marks its call as unread. That refusal lasts beyond the call's answer, and needs no clock.

**What cannot be seen.** `add(); add()` on two threads, one after the other, is a sound program. A program that drops the first result and repeats the call after it has ended makes the same calls at the same times.
So does one that gives up within 150 ms, beside two threads that begin together, and one that repeats a call which its threads also make side by side on purpose. No client can serve one of each pair and refuse the other.

**Cost.** A sound program is refused if a thread begins an equal change while another's has been stalled for 150 ms, and they have not overlapped before. The refusal changes nothing, and says to use steps.

**Tests.** `test_doubtful_changes.py`, and the tests of derived futures and of other threads in `InterruptsTest`.
