# Under IPython's `%autoreload 2`, workers kept the old code

**Found by** the tester of clients and connectors, in the case `u-clients-autoreload-leaves-workers-old-code`.

**How it showed.** After an edit, the driver's function gave 70 and its worker's 7, with no error.

**Cause.** A module counted as unchanged while its spec was the same object. IPython 9 gives the old functions new code, and reloads nothing.

**Fix.** While that extension is loaded, a driver's module whose file has changed is in no known version, so its calls fail with an `ImportError` that says to reload it. To take it for the file's version
would be kinder, but nothing shows that every edit has been patched in. With the extension loaded, each `submit` reads the program's own modules, which took 10 to 12 ms against 2 for 300 of them on a busy machine (`v-store-submit-reads-every-module-under-autoreload`).

A first fix, 793770981, compared the module's code objects instead, whoever had patched them. The tester of that fix found that it missed constants, defaults and decorated functions
(`v-runs-autoreloaded-constant-leaves-workers-old`). It is deleted. A module that the program itself patches in memory reaches workers as its file is, as with any pool that spawns.

**Test.** `test_no_worker_answers_for_a_module_that_autoreload_has_patched`. Its case of a constant fails with the first fix.
