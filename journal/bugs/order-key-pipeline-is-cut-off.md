# A pipeline of large reads was cut off after `MUSTER.ORDER KEY`

**Found by** the independent test of the Redis port, deployed types and access.

**How it showed.** A lone client that read at once got none of 60 values of 2 MB, and was closed.

**Cause.** All 60 were fetched together and held until the last had come.

**Fix.** Replies are passed on as soon as those before them have been, and only the first unanswered command fetches a long one. Commands go
side by side only if there is room for their short replies.

**Cost.** Replies of 16 KiB or more that come out of turn are fetched again.

**Tests.** `BuffersIT.longRepliesToCommandsThatGoTogetherComeInOrder`.

**Case.** `doors/order-key-pipeline-is-cut-off`.
