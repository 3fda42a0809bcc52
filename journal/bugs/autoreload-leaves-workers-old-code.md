# Under IPython's `%autoreload 2`, workers kept the old code

**Found by** the tester of clients and connectors, in the case `u-clients-autoreload-leaves-workers-old-code`.

**How it showed.** After an edit, the driver's function gave 70 and its worker's 7, with no error.

**Cause.** A module counted as unchanged while its spec was the same object. IPython 9 gives the old functions new code, and reloads nothing.

**Fix.** A driver's module whose file and functions have both changed is in no known version, so its calls fail with an `ImportError` that says to reload it. To take it for the file's version
would be kinder, but nothing shows that every edit has been patched in. It costs a `stat` of each of the program's modules at each `submit`: 0.3 ms for 89 modules on a busy machine.

**Test.** `test_no_worker_answers_for_a_module_that_was_patched_from_its_edited_file` fails without it.
