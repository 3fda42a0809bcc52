# After an upgrade from 0.2.0, replicas held different records for a finished set

**Found by** the first replay of logs that 0.2.0's own simulator wrote.

**How it showed.** A replica that replayed the log had `NO_SUCH_METHOD` as the result of a set's `forget`, and one that loaded a snapshot had
null. Their digests differed.

**Cause.** 0.2.0 freed a finished set's records by a call that reached no object. 0.3.0 dropped that branch.

**Fix.** It is back, for that release's entries.

**Test.** `OldLogsTest`, in the simulated histories of format 2.
