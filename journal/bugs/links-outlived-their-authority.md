# Links between nodes outlived the certificate that had proved them

**Found by** the reading of the project's own admissions (A79).

**How it showed.** After an authority was removed, a node that it had signed kept its open links.

**Cause.** Only new connections were checked against the new files.

**Fix.** A node closes all its links when it takes up a new certificate or authority, including those whose handshake was under way.

**Cost.** Each renewal breaks that node's links once. They open again at the next packet.

**Test.** `SecureLinksTest.aLinkClosesWhenEitherEndTakesUpAnotherCertificate`.
