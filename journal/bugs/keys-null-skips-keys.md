# `map keys null 10` left out every key up to "null"

**Found by** the second independent test of the clients and connectors, on the command line and the Redis port.

**Cause.** A map's first argument is always text, with an exception for `page` that `keys` lacked.

**Fix.** Both take `null` for the start. In JSON's quotes it is the key of that name, without which paging past that key began again.

**Cost.** A key named `null` must be given in JSON's quotes.

**Test.** `ValueTextTest.nullBeginsAListOfKeysAndInQuotesIsAKey`.
