# A transaction of short commands held its group for up to a minute

**Found by** following up a report that a transaction of 5,000 `STRLEN`s had stalled all keys for 13 s.

**How it showed.** `STRLEN` had [been mended](hkeys-fails-on-large-values.md), and took 0.3 s on a value of 15 MB. We tried twenty other
transactions on a real node. A read of an unrelated key never waited more than 0.11 s, but 5,000 `INCR`, `HINCRBY`, `INCRBYFLOAT` or `HINCRBYFLOAT`
of that value took 14 to 26 s, and 5,000 `MGET` or `HMGET` of two such values took 52 s.

**Cause.** An increment copied the whole value before it found that this was no number. A read whose reply was too long made that reply and
replaced it by a short error, so the transaction never reached the limit at which it skips reads.

**Fix.** A value that is too long for a number is not copied. A transaction also skips its reads once it has dropped 32 MiB of replies, in
entries of version 4.

**Cost.** The reads after that point get `NOREPLY`, as they do after 16 MiB of replies.

**Tests.** In `RedisCallTest`, `aLongStringIsNotCopiedToBeMeasuredOrRefusedAsANumber` and `aTransactionSoonStopsMakingRepliesThatAreTooLongToGive`.
