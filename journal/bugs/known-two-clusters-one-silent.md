# Two clusters in one list of addresses, of which one was silent at first

**Found by** the independent test of earlier suspicions.

**How it showed.** Each of two clusters was paused while one worker connected. Long after both were back, the two workers drew every index
twice, with no error.

**Cause.** A client gave its other addresses 250 ms, once, and asked only three of them.

**Fix.** In both clients the check goes on until every address has answered or has been listed by a node of the client's cluster. It asks
again after 1 s, and at doubling gaps up to 32 s, but only while the client has calls to make. A question that is overdue because the
client was idle holds its calls for up to 250 ms, like the first.

**What has no fix.** While an address is silent, it may be a dead node of the client's cluster or a live node of another. A client must
work beside a dead node, so it also works beside the silent cluster, until its next question is answered. A namespace's token names the
cluster and leaves no such gap.

**Cost.** For an unlisted address that never answers: a connection attempt every 32 s, and 250 ms for the first call after a longer rest.
A running client also stops if such an address later goes to another cluster, as a new client would.

**Tests.** `AddressesTest.anAddressThatWasSilentIsAskedAgainBeforeTheNextCallOfAnIdleClient` and `aBusyClientAsksAgainBesideItsCalls`, and Python's
`test_an_address_that_was_silent_is_asked_again_before_a_later_call`.

**Case.** `leads/known-two-clusters-one-silent`.
