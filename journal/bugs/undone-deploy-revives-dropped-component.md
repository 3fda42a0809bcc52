# Undoing a deploy revived a dropped component

**Found by** the independent test of the fixes to room and deployed types, as the case `undone-deploy-revives-dropped-component`.

**How it showed.** A record lost a component. A mistaken deploy declared its field a list, and the last good jar was deployed again.
An object that had not changed since the drop then failed its calls, or showed the dropped value. Release 0.5.0 did not do this.

**Cause.** The fix of `redeploy-as-record-blanks-field` erased the history below a path that became a record, and took that path
for a former map in every object, even one that was written as that very record.

**Fix.** `FieldHistory` erases nothing, and notes each dropped component and each shape that a path has had. `StoredFields` goes
by the shape in which the object was written.

**Cost.** A jar's history grows by a note for each such change. A type whose first change is a drop now stores a version, usually one byte, in each object that is written later.

**Tests.** `NewVersionTest.aComponentStaysDroppedThroughADeployThatIsUndone`.
