# After `local add`, a filled node had too small a heap to start

**Found by** an independent test of suspicions from earlier tests.

**Cause.** Each start shared the machine's memory among the nodes that the cluster had by then.

**Fix.** The layout remembers the cluster's earlier sizes, and a node keeps the share that it was made with. **Cost:** after `add`, the largest
heaps together can pass half of the machine.

**Test.** `ClusterLayoutTest`.

**Case.** `leads/local-add-shrinks-heaps`.
