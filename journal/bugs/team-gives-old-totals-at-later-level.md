# A restarted driver got a team's old totals by waiting for a later level

**Found by** a new independent test of runs, in `team-gets-old-totals`.

**How it showed.** A driver died after two of three levels. The next had other input, waited for the last level, and printed 408 for 1200.

**Cause.** [The check](restarted-driver-gets-old-totals.md) looked only at the level that was used first, which had no task done, and then passed the whole team.

**Fix.** It looks at level 0 too.

**Cost.** One more read, when a later driver first uses a team.

**Test.** `test_run_surroundings.py::test_a_later_driver_is_refused_a_team_at_a_level_that_nobody_has_begun`.
