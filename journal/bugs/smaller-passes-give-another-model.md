# A forest whose passes shrank was another model

**Found by** the tester of clients and connectors, in `w-clients-shrunk-passes-give-another-model`. It was never released.

**How it showed.** One `random_state` gave three sound but different forests on heaps of 256 MiB, 512 MiB and 1 GiB.

**Cause.** After a pass, all children joined the line of open nodes, and then the nodes that must try further features. So the line's order, the nodes' numbers and the features that those choose
depended on how many nodes a pass held. The test of shrinking had no node that tries again.

**Fix.** Children and retrying nodes join the line in the order of the nodes that they come from, which is what passes of one node give. Models with such nodes change once more; the changelog
already says that models differ from 0.5.0's.

**Test.** `test_the_size_of_passes_does_not_change_a_model_whose_nodes_try_further_features` fails without it.
