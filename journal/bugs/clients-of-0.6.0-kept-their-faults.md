# A client of 0.6.0 could still lose an item

**Found by** the reading of the project's own admissions (A8).

**How it showed.** A node cannot tell that release's named `receive` from the one inside a `take`, so its ways to lose an item or count it twice stayed open on a cluster of 0.7.0.

**Cause.** Nodes served the clients of the release before theirs.

**Fix.** A node of 0.8.0 refuses a client whose highest version is below 7, with both versions in the message.

**Cost.** Such programs need the client of 0.7.0 or 0.8.0 before the first node is upgraded.

**Test.** `LinksTest.aClientOfVersion6IsRefusedWithBothVersions`.
