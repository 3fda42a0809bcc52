# A deployed method's sorted argument or result lost its order

**Found by** the independent test of the clients (`proxy-loses-sorted-order`).

**How it showed.** Through Java's proxy, the first entry of a reversed `NavigableMap` was its last, and a `PriorityQueue` was polled in the order of its heap.

**Cause.** Only stored fields kept an order. Arguments and results are plain values, which were rebuilt in natural order or that of iteration.

**Fix.** A `Queue` is sent in the order of polling. A map that is declared sorted and has a comparator fails its call, which changes nothing. Marking its order, as a field does, would have changed what other languages see.

**Cost.** A method that returns such a map must return a list, or declare a `Map`.

**Tests.** `ConversionTest`.
