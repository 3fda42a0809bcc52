# A call that loaded another version of a module by its path was made in full

**Found by** the tester of clients and connectors, in `w-clients-call-that-loads-by-path-still-writes`.

**How it showed.** The future got `ImportError`, but the call's tasks had counted, with the other version's sums.

**Cause.** Only the finder asked the call's guard, and loading by a path passes no finder.

**Fix.** The guard is also asked before a module's code is read, if the module is in `sys.modules` under its name. One that is not may only share a name with the driver's.

**Test.** `test_a_call_stops_where_it_loads_another_version_by_its_path` fails without it.
