# A link whose reader had only paused was closed as lossy

**Found by** `StallWatchTest.aConnectionWhoseReaderPausesIsKept`, which failed once at a load average of 90.

**Cause.** `StallWatch` took two unanswered window probes, after 800 ms of silence, for a loss. But a probe lies outside the window, and Linux answers only one such segment in 500 ms
(`tcp_invalid_ratelimit`, in `__tcp_oow_rate_limited`). It also counts a probe as unanswered from the moment it is sent (`tcp_send_probe0`). This is `TCP_INFO` for a paused reader on loopback:

| Seconds | Event | Unanswered probes | Silence |
|---|---|---|---|
| 0.26 | The first probe is answered. | 0 | 0 |
| 0.69 | The second is ignored, and `TCPACKSkippedSeq` rises. | 1 | 432 ms |
| 1.55 | The third is sent. | 2, until its answer comes | 1,290 ms |

All of 20 connections had their second probe ignored, and none did with the limit set to 0. On loopback the last state is over at once, unless the kernel is too busy to deliver the answer.
On a real network it lasts for a round trip, so the fault was the product's. It cost a reconnection, and sending everything again.

**Repeated** by holding back the third probe's answer with a token bucket on the loopback device (`tc qdisc add dev lo root tbf rate 560bit burst 70 limit 1000`, once `ss` shows `backoff:2`).
The unchanged test then failed, and passed with the fix. A delay of a quarter of a second was not enough, because no look fell into it.

**Fix.** It takes three unanswered probes. They are at least 400 ms apart and that doubles, so the limit never ignores two in a row.

**Cost.** A link that is cut just as its reader pauses is closed at the third probe and not the second, so after about 1.6 s and not 0.8. Links that lose data are closed as soon as before.

**Tests.** `StallWatchTest.oneIgnoredProbeAndOneOnItsWayAreNoLoss`, and `aConnectionThatIsCutWhileItsReaderPausesIsClosed`, since no test had needed the probes at all.
