# Threads that shared a client passed a barrier early

**Found by** the independent test of the Java client.

**How it showed.** One of three threads missed its deadline and paused. Its release went to another thread's arrival for the next round.

**Cause.** A given-up wait went to the next request with equal bytes.

**Fix.** An arrival belongs to the thread that was blocked in it until its deadline. Threads that have been at a barrier together are
different parties. Any other request takes the arrival over only if no caller has been released since it was made, and is otherwise
refused.

**What else was considered.** Going by the thread alone would count a lone party twice when it repeats its wait from a pool. Handles are
made anew for each call. Always taking over is safe within a round, but parties that are never all waiting at once would then never pass.

**Cost.** Parties that share a client through futures may be refused. Several parties that block in a pool, and change threads between
tries, still cannot be told apart.

**Later.** This fix had holes, and [one rule](../anonymous-parties.md) has replaced it.

**Tests.** `SharedBarrierTest`.

**Case.** `java/shared-client-passes-barrier-early`.
