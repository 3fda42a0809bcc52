# A job's third try got another item than its recorded try

**Found by** the tester of the fixes to named workers, in the case `v-last-third-try-skips-released-item`. Release 0.5.0 gives the same wrong item.

**How it showed.** Two tries of a pickled job overlapped. The recorded one got items 1 and 0, the other was refused, and its retry got 0 and 0 with no error.

**Cause.** A job skipped only the release notes that it had signed. The losing try's note for the same attempt was unsigned, so the retry counted that attempt as spent.

**Fix.** A job skips every note for an attempt that any of its tries has signed.

**Test.** `test_a_third_try_gets_the_items_of_the_one_that_was_recorded` fails without it.
