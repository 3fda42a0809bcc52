# The soak needed no primary to return, and did not bound a refill

**Found by** the review of the fault tests' history (commits 728ffa4d and 678c92cb).

**How it showed.** A period ended once every replica had caught up, even if the node never took its primaries back. The load waited for refills of any length, up
to the suite's patience of two minutes.

**Put back.** After each refill, the soak waits for a healthy cluster. A refill may take one period, or a minute if periods are shorter.
