# A Redis command answered an error, and destroyed the value

**Found by** the independent test of the Redis port, deployed types and access.

**How it showed.** `GETDEL`, `GETSET` and `SET ... GET` of a value of 20 MB got "the reply is over the limit", and the value was gone.

**Cause.** The reply was measured after the command had run, which dated from when no value was that long. In a transaction, such a
reply could also be replaced by `NOREPLY` after the value had gone.

**Fix.** The old value's length is compared with the room that is left for replies before the command runs. Entries of version 3 still
destroy it.

**Cost.** None.

**Tests.** `RedisCallTest.aValueThatIsTooLongToReturnIsLeftAsItWas` and `aTransactionDestroysNoValueWhoseReplyItMustLeaveOut`.

**Case.** `doors/getdel-error-destroys-value`.
