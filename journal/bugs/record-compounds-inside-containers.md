# A record that scales a fraction or a container changes at every call

**Open.** Release 0.5.0 has it too. e752fd787 refused such calls, but also locked sound objects, and [its repair](normalizing-record-locks-object.md) brought this back.

**Found by** the tester of that repair, in the case `v-last-record-compounds-inside-containers`.

**How it shows.** A record whose constructor multiplies a `long[]` or a `double` by 100, or adds a prefix to a list's texts, is set once. Later calls see 10,000, then 1,000,000, with no error.

**Cause.** Each restore runs the constructor. `Remaking.settles` requires only a bare `Long`, `Integer` or `String` to stop changing, so as to excuse the last bits of fractions.

**The fix to make.** Compare the second remaking with the first by `Likeness`, and excuse only fractions that move by a few units in the last place. It has not been tried.

**Test.** `LikePlainObjectTest.aRecordThatScalesAFractionIsRefusedOrKept` is expected to fail.
