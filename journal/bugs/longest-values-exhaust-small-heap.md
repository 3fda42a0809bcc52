# Values of 16 MiB exhausted a full node of 256 MiB

**Found by** the project's own [flood of a full node](../pulled-calls.md#the-longest-values-on-a-full-heap), and listed as a known issue (C3).

**How it showed.** The node ran out of heap in six runs of six, within 29 s.

**Cause.** A Redis read copied its value four times before anything counted it: out of the object's result, into the reply's writer, out of that writer, and into the
call's result. `MGET` also doubled the writer for a reply that was then refused. The port decoded one more copy, and a map's `all` joined a value's chunks before it copied them.

**Fix.** A reply refers to a long value where it lies (`Resp.stored`), so the call's result is the only copy, and a reply that is too long makes none. The port reads the
result in place, and a map's page copies straight from the chunks. Every reply has the same bytes as before, so old logs apply alike.

**What is left.** Working copies are fewer, but are still made before they are counted. The flood has been tried on one node since, not on three.

**Tests.** `LongestValuesIT`.
