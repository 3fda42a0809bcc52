# Words such as 12e4567 were stored as infinity

**Found by** the second independent test of the clients and connectors.

**How it showed.** Two commit ids compared equal, and `5,` became a vector.

**Cause.** `Double.valueOf` overflows and underflows silently, and splitting at commas drops empty parts at the end.

**Fix.** One function reads every number, bare or in JSON, and refuses one out of range, as it did for longs. A word that ends with a comma is text.

**Cost.** Text such as `12e4567` must be given in JSON's quotes.

**Test.** `ValueTextTest.aBrokenFormIsRefusedInsteadOfBeingTakenForText` and `aValueIsPrintedAsItIsTyped`.
