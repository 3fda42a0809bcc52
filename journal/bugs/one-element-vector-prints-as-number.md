# `muster call` printed one value as another

**Found by** the independent check of recorded requests against the promises, in `history/one-element-vector-prints-as-number`.

**How it showed.** `[7]` and `"7"` were both printed as `7`, so a `compare-and-set` with what had been printed failed for ever.

**Cause.** `ValueText.format` joined a vector's elements whatever their number, and never quoted text. An array's short form was printed too, which only merges read as an array.

**Fix.** Vectors of under two elements, and text that would be read as anything else, are printed in JSON. `compare-and-set` reads an array's short form as the value that it expects.

**Cost.** A script that reads such text now sees its quotes.

**Tests.** `ValueTextTest.aValueIsPrintedAsItIsTyped` and `whatIsPrintedCanBeComparedWith`.
