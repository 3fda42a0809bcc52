# Passes did not shrink on nodes that held other data

**Found by** the tester of clients and connectors, in `w-clients-passes-do-not-shrink-on-half-full-nodes`.

**How it showed.** On nodes that were 56% full, a fit waited three minutes and failed with `FULL`, though passes of half the size fitted.

**Cause.** Only `TOO_LARGE`, which is judged against an empty heap, made passes shrink.

**Fix.** So does the refusal of a task's writes for their size beside what the nodes hold, once the run has waited for room. Any other `FULL` still ends the fit.

**Test.** `test_passes_shrink_if_other_data_leaves_them_no_room` fails without it. It raises the node's refusal itself, since a real one takes three minutes; the case shows it on real nodes.
