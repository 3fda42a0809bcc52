# An Integer in an Object came back as a Long

**Found by** the independent test of the core, as the case `integer-in-object-field-changes`. 0.5.0 has it too.

**How it showed.** `Set<Object>.add(7)` was true at every call.

**Cause.** An `Object` is stored as a plain value, which has one kind of integer and one of floating-point number.

**Fix.** `Boxes` keeps the classes beside the field, in a byte for each of its numbers, and only if one would change. The value itself is stored as
before, so old states and later versions read it alike. A mark inside the value was rejected, since data could look like it. A map in an `Object` now comes back as a `TreeMap`, as the manual says.

**Test.** `LikePlainObjectTest.whatTheManualAllowsIsKept` and `generatedFieldsAndCalls`.
