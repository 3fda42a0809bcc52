# The reaper of standbys called a program's mock of `time.sleep`

**Found by** the tester of the fixes to storage and runs, in the case `v-store-reaper-spins-on-mocked-sleep`. It was never released.

**How it showed.** In a process that adopts orphans, a test's mock counted over 60,000 calls in two seconds.

**Cause.** The reaper's thread looked the function up at each turn.

**Fix.** It binds `sleep` and `start_new_thread` together at its import, so they are also both green or both plain. The hook for modules that are loaded by path had a like fault, and called itself once its own module was reloaded. It too binds what it calls.

**Tests.** `test_the_reaper_does_not_use_a_programs_mock_of_sleep` and `test_imports_work_after_the_witness_is_reloaded` fail without it.
