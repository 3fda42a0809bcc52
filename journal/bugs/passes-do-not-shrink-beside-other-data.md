# Passes did not shrink on nodes that held other data

**Found by** the tester of clients and connectors, in `w-clients-passes-do-not-shrink-on-half-full-nodes`.

**How it showed.** On nodes that were 56% full, a fit waited three minutes and failed with `FULL`, though passes of half the size fitted.

**Cause.** Only `TOO_LARGE`, which is judged against an empty heap, made passes shrink.

**Fix.** So does any `FULL` in a pass, once the run has waited for room. A first fix went by one refusal's wording, and its tester met another, in `x-runs-forest-fills-small-nodes`.

**Cost.** A nearly full cluster can take five such waits to refuse a fit. One that is quite full refuses the job's first write after the second.

**Test.** `test_passes_shrink_if_other_data_leaves_them_no_room` fails without it. It raises the node's refusal itself, since a real one takes three minutes; the case shows it on real nodes.
