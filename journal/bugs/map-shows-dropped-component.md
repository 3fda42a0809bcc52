# A map showed a component that its record had dropped

**Found by** reading the fix of `undone-deploy-revives-dropped-component`, which the independent test of deployed types had reported.

**How it showed.** A record `R(a, b)` lost `b`, and a later version declared its field a `Map` or an `Object`. An object that had not changed since showed `{a=1, b=2}`.

**Cause.** An object is rewritten only when it changes, and only a record's conversion asked the history which components were dropped.

**Fix.** `FormerRecords` walks a stored value by the shape in which its record lay, and takes out the dropped components before any conversion.
Release 0.5.0 noted no drops. Guessing those was tried and taken back: such a record cannot be told from a map that 0.5.0 made a record, whose keys a `Map` must show.

**Tests.** `NewVersionTest.aMapDoesNotShowAComponentThatItsRecordHadDropped`.
`aMapKeepsWhatNoDeployDropped` guards against taking out too much.
