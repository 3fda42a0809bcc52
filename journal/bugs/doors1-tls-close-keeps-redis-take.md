# A Redis take outlived its TLS session

**Found by** the second independent test of the clients and connectors.

**How it showed.** A client sent TLS's closing message and kept its socket open. An item that was put 12 s later was lost.

**Cause.** Only the socket's end counted as the end of the input.

**Fix.** So does TLS's.

**Tests.** `RedisConnectionTest.theEndOfTlsWithdrawsATake`.
