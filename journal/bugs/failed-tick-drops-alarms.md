# One Java client's failed tick dropped other clients' alarms

**Found by** a reading of the Java client.

**How it showed.** In a test on the real I/O thread, a tick threw `OutOfMemoryError`, and another alarm that was due never rang. A client
without its alarm misses deadlines and silent nodes. It was not shown through the public interface, where futures swallow what callbacks
throw.

**Cause.** All due alarms were taken out before the first was run.

**Fix.** They are taken one at a time, and one whose tick throws rings again after 100 ms.

**Cost.** A lock is taken for each alarm.

**Tests.** `AlarmsTest`.

**In Python.** The like lead, that a dying renewer stops other sets' renewals, was fixed by c8847bfc.
`test_one_renewal_that_throws_stops_no_others` shows that on real nodes.
