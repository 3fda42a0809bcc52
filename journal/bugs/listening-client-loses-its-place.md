# Java: a client that only received lost its place in line

**Found by** the independent test of the Java client.

**How it showed.** A client that got an item every few milliseconds had its `acquire` overtaken.

**Cause.** It pinged only after silence, so its node never heard from it and let its waits lapse.

**Fix.** It also pings when an answer comes and it has sent nothing for a second.

**Cost.** A ping a second for such a client.

**Tests.** `HomeNodeTest.aClientThatOnlyReceivesIsStillHeardEverySecond`.

**In Python.** It had the same fault: `test_connection.py::test_a_client_that_only_receives_still_shows_that_it_is_there`.

**Case.** `java/listening-client-loses-its-place`.
