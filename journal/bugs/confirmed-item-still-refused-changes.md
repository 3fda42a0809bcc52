# An item that another thread had confirmed still kept a named client from making changes

**Found by** a new independent test of the clients' fixes. It came with [the refusal of such changes](rerun-drops-the-write-for-an-item.md).

**How it showed.** One thread received an item with a TTL of ten minutes, and another confirmed it. The first thread's named client was refused for those ten minutes.

**Cause.** Python looked for the receipt only among those of the thread that confirmed.

**Fix.** The process keeps all receipts by their leases, weakly. A confirm by another process cannot be seen without asking the queue before each change, and the manual says so.

**Test.** `test_another_thread_can_end_a_lease_that_has_a_time_to_live`.
