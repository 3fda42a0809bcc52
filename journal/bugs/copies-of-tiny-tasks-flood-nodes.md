# Copies of tiny tasks kept nodes busy for minutes after their set was done

**Found by** the simulator, in seeds 3100018964 at 077280b6 and 3200004444 at ff037560. No release had it.

**How it showed.** All workers had finished, and a healthy cluster went on staging, deciding and discarding 6 or 17 batches a second until the run's time was up.

**Cause.** It looked like a livelock, but was a backlog. A worker sends a copy of the tiny tasks that it holds back, in case a long task waits for them. The copy had the lease as its deadline, and the next
followed as soon as that had passed, even while the worker's own call for them was under way. With a short lease and a slow cluster, six workers made 2,900 calls in 35 s. A node keeps a call that its client has
given up. Being short of room, it made a batch of each attempt, and those took turns.

**Fix.** No copy is sent while the worker's own call is under way. In Java a copy has no deadline, and the next waits for its answer. Python's copies share a thread with the renewals, which cannot wait, so each
that gets no answer doubles the pause before the next.

**Not changed.** A node still stages an attempt whose task has been won while it waited for room. Asking the set first would cost each such batch a call, and leave the backlog as long.

**Tests.** `TinyTaskStoriesTest.aClusterThatIsSlowToAnswerIsSentThemOnce`, and in `test_teams.py`, `test_copies_of_tiny_tasks_that_go_unanswered_grow_rare` and
`test_no_copy_is_made_of_tiny_tasks_that_their_worker_is_sending`. Both seeds pass on their own commits with the Java fix alone.
