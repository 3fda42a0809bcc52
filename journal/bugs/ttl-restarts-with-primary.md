# A failover gave namespaces their time to live back

**Found by** the independent test of the operator's tools.

**How it showed.** A namespace of 60 s was dropped after 101 s.

**Cause.** Time enters a group only with an entry, and a new primary counts from its own start. A quiet group lost all the time since
its last entry.

**Fix.** While a limit, lease or timer is running, a primary logs an empty entry every second, and it logs one before a split. Timers
that are over 24 days away get one a minute. The forgetting of clients gets none, as it may be late. Empty entries do not count as
activity, so a quiet node still tidies its log. An entry before each hand-over was left out: it would save under a second, and make
every hand-over wait for a sync.

**Cost.** One sync a second for each quiet group with something running out. Each change of primary adds up to a second.

**Test.** `QuietClockTest`.

**Case.** `operator/ttl-restarts-with-primary`.
