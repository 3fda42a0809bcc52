# An edit went unnoticed in a module that put an object in its own place

**Found by** the tester of clients and connectors, in `w-clients-edited-module-goes-unnoticed`.

**How it showed.** With `sys.modules[__name__] = Settings()`, the driver had 7 and its worker silently answered 70.

**Cause.** The object has no `__spec__`, so the module was in neither side's list.

**Fix.** Where a name's entry has no spec of that name, the spec that was witnessed for it counts, if that has run.

**Test.** `test_an_edit_is_noticed_in_a_module_that_put_an_object_in_its_place` fails without it.
