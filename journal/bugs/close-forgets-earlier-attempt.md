# Java's close left the first try of a repeated named take

**Found by** the independent test of the fixes to closing and the Redis port. Release 0.3.0 did not have it, and Python's client keeps every try.

**How it showed.** A named worker gave up a `take` that was held in a stalled link, resumed, repeated it, gave up again and closed cleanly. The first copy then took an item into its record.

**Cause.** Only the last try was withdrawn. That binds the 255 attempts before it, but a resume draws a new first attempt, and polls now use attempts too.

**Fix.** An earlier try that the later one would not bind is withdrawn as well.

**What is left.** A group remembers 64 replaced withdrawals, and a relay keeps every try. So with 100 tries, each after a resume, the independent test of the last fixes still lost
5 of 6 items in both clients, where Java had lost 1. 0.3.0 lost none. A relay could drop a session's earlier copies of a call that it withdraws, which was not tried.
`WithdrawalsTest.aHundredUnrelatedTriesAllStayWithdrawn` is expected to fail.

**Cost.** One more call at `close` for each such try.

**Test.** `ClosingTest.bothTriesOfATakeAreWithdrawnIfAResumeCameBetween`.
