# Waiters filled a quota, and kept out the call that would release them

**Found by** the independent test of the core, as `core-waiters-fill-quota-and-keep-out-put`.

**How it showed.** 6,000 `take`s waited at an empty queue in a namespace of 2 MiB. `put(1)` then got `FULL` for ever, and there was nothing to delete. So did `set` beside waits for a value.

**Cause.** Waiters count against a quota, and a call that adds data was refused without a look at who was waiting for it.

**Fix.** From version 8, an unnamed client's call of up to 256 bytes passes a quota or a full node if its object would hand it to a waiter. Refusing new waits over a quota would not have helped, since these came before the quota's check.

**Cost.** Each waiter lets in at most one such item. Longer items, named clients' calls and deployed types are still refused until waits end or the quota is raised.

**Test.** `WaitersOverQuotaTest`.
