# An upgrade made digests differ, and sound replicas were erased

**Found by** the independent test of replicas that differ.

**How it showed.** After an upgrade from 0.2.0, the audit counted 11 mismatches and discarded three replicas. No data was lost.

**Cause.** 0.2.0 recorded `await-round` of an opened round as a number, and 0.3.0 replayed it as the bytes of that number. The digest
covered the record's form, so replicas differed by where their snapshots lay.

**Fix.** A snapshot, and so a digest, has every short result that is one number in the form of a number.

**What else was considered.** A gate that recorded a number for entries of 0.2.0 was written first. A folder that 0.3.0 had upgraded can
hold those same entries in either form, so it would have brought the mismatch back there.

**Tests.** `SavedClientTest`.

**Case.** `replicas/upgrade-discards-sound-replicas`.
