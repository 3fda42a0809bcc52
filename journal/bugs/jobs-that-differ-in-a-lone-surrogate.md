# Java took two jobs that differed in a lone surrogate for one

**Found by** the tester of the core, as a lead with no case.

**How it showed.** `forJob` gave both texts one digest, so a set took workers of both.

**Cause.** Java encodes half of a surrogate pair as `?`.

**Fix.** Such a job is refused, as any other such text is.

**Test.** `Utf8Test.aJobThatIsNotUnicodeIsRefusedRatherThanTakenForAnother` fails without it.
