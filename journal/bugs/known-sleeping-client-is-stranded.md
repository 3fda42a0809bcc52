# An idle client was stranded when all the nodes that it knew were drained

**Found by** the independent test of both clients' requests against the promises. The manual had admitted it.

**How it showed.** Three nodes joined and the three founders were drained while a Python worker computed. Its next call never found the cluster.

**Cause.** The word to move on named no node. A client learned addresses only from a new welcome, and a sleeping one fetches none.

**Fix.** `MOVE_ON` lists nodes as a welcome does, and waits in the client's socket. A node that begins to shed its clients says it again to
those that it has told before. A client whose connection had already ended, or that sleeps until the listed nodes have left too, cannot be
reached by anybody, and needs a name that is kept current.

**Tests.** `AddressesTest.aClientWhoseNodesHaveAllLeftGoesToThoseThatItsLastOneNamed`, Python's
`test_a_sleeping_client_whose_nodes_have_left_goes_to_those_that_its_last_one_named`, and for the node's part
`MovingStoriesTest.aClientThatSleepsWhileAllItsNodesAreReplacedFindsTheNewOnes`.

**Case.** `record/known-sleeping-client-is-stranded`.
