# A Java rerun could not renew its item

**Found by** the independent test of the same mistakes elsewhere, in its case `kin/java-rerun-cannot-renew-its-item`.

**How it showed.** A worker received an item, renewed it and confirmed it. Each rerun got `LEASE_LOST` from `renew`, and so never finished.

**Cause.** The rerun's item came from a record and had no lease, but the client sent the `renew` to the queue.

**Fix.** It succeeds without being sent, as in Python. The first run's answers cannot be replayed, since how often a run renews depends on its clock.

**Tests.** `ReceivingRerunsTest`, in which every job renews its items.
