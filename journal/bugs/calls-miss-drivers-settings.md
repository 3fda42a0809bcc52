# Calls missed their driver's command line, variables, settings and kind of arrays

**Found by** the independent test of the clients, in `clients/calls-see-workers-argv`, `clients/scripts-settings-do-not-reach-calls` and `clients/calls-get-other-arrays-than-driver`.

**How it showed.** With `--day monday` a call answered for "today". After `config.RATE = 2` it billed at 1. It joined two arrays that the driver added. A process pool got each right.

**Cause.** A worker neither forks nor runs the script, and nothing carried these.

**Fix.** They travel with the call or its setting, except for assignments such as `config.RATE = 2`. Carrying those broke sound programs and was undone, so that part is open. [What a call sees](../what-a-call-sees.md) has the design, its cost, and what still stays behind.

**Test.** `test_run_surroundings.py::test_a_drawn_program_prints_what_it_prints_with_a_process_pool`, and the tests of arrays, variables and the command line there.
