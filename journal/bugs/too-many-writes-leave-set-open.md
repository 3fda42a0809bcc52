# A task with too many writes left its set open

**Found by** the independent check of clients' histories, as `history/too-many-writes-leave-set-open`.

**How it showed.** A task made 65,537 writes. Its worker ended with `TOO_LARGE`, and the driver waited for ever.

**Cause.** The client threw from the write, which counted as one failed attempt of ten. A body that caught the error even finished, without its later writes. A node that
was sent too many writes only refused the call.

**Fix.** In both clients such an attempt can no longer finish, and giving it back aborts the set with the reason. A node aborts it too, as it did for too many bytes.

**Tests.** `TaskEndingStoriesTest.tooManyWritesAbortTheSetEvenIfTheBodyGoesOn` and `aNodeThatIsSentTooManyWritesAbortsTheSet`; `test_too_many_writes_abort_the_set`.
