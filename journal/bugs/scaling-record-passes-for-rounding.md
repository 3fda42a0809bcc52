# A record that scales a fraction passed for rounding

**Found by** the independent test of the state, in the case `x-state-scaling-records-still-drift`. Release 0.5.0 has it too, and [the first fix](record-compounds-inside-containers.md) missed it.

**How it showed.** `record Sample(double loss, double seconds)`, whose constructor divides `seconds` by 1e9, gave 1.5, then 1.5e-9, then 1.5e-18. 100,000 floats that were multiplied by 0.99 lost 1% at each call.

**Cause.** A fraction's move is measured against its largest neighbour, so one that collapses towards zero soon seemed to have settled. And the allowance for a long array was one unit in the last place for each item.

**Fix.** A fraction that loses nine tenths of its size at each of the three steps has not settled, however small it is. Rounding may do that once. The allowance is a quarter of a unit for each item, which bounds the error of a sum of items of like size.

**Still open.** Each has a row in the README, and a test in `LikePlainObjectTest` that is expected to fail.

- A step within the allowance goes on unseen. Asking whether its ratio is steady would not help, since the sum of many equal floats moves in stairs, and so can give a steady ratio too.
- A record that 0.5.0 stored goes on changing. Refusing its calls would lock the object.
- A record that subtracts the mean of large components is refused for some values (`x-state-centred-record-is-refused-for-rounding`), which came with the first fix. Components lend each other a scale of at most 1.
  Without that cap a time in nanoseconds, whose last place is 256, would hide a neighbour that grows by 1 at each call. A refusal is the lesser harm, so the cap stays. Cutting off digits is refused likewise.

**Test.** The last four rows of `LikePlainObjectTest.aRecordThatWouldChangeAtEveryCallIsRefused`.
