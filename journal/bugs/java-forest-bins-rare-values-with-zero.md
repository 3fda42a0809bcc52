# In Java's forest, rare values shared zero's bin

**Found by** the independent search for known bugs' siblings (`kin/java-forest-bins-rare-values-with-zero`).

**How it showed.** R² was 0.00 and 0.37 on two columns that were mostly 0, where LightGBM with as many bins has 1.00 and 0.98.

**Cause.** `Dataset` took 63 quantiles and dropped the duplicates.

**Fix.** `BinEdges` has Python's rule ([its entry](levels-bin-negatives-with-zero.md)), and gives 1.00 and 0.95.

**Cost.** With the other fixes of this example, the accuracy over three seeds went from 0.859-0.861 to 0.854-0.861 on MAGIC, and from 0.904-0.912 to
0.903-0.909 on the letters.

**Tests.** `UntypicalTablesTest`.
