# Java's close left the first try of a repeated named take

**Found by** the independent test of the fixes to closing and the Redis port. Release 0.3.0 did not have it, and Python's client keeps every try.

**How it showed.** A named worker gave up a `take` that was held in a stalled link, resumed, repeated it, gave up again and closed cleanly. The first copy then took an item into its record.

**Cause.** Only the last try was withdrawn. That binds the 255 attempts before it, but a resume draws a new first attempt, and polls now use attempts too.

**Fix.** An earlier try that the later one would not bind is withdrawn as well.

**Cost.** One more call at `close` for each such try.

**Test.** `ClosingTest.bothTriesOfATakeAreWithdrawnIfAResumeCameBetween`.
