# In Java's forest, outliers drowned the other targets

**Found by** reading Java's forest for the faults that Python's had on untypical tables.

**How it showed.** With twenty targets of -1e15 among 20,000 of 1 to 8, a tree no longer gave the others their own values.

**Cause.** Targets were centred on their mean, which follows outliers. Splits were compared by squared sums, whose differences then vanished, and a
right side was the whole less the left.

**Fix.** Targets are measured from the point of their range that is nearest zero. A split's merit comes from the difference of its sides' means, and
each side is added up by itself.

**Tests.** `UntypicalTablesTest.outliersLeaveTheOtherRowsTheirTargets`.
