# A burst took a tenant far past its quota

**Found by** the reading of the project's own admissions (A76).

**How it showed.** A tenant with 8 MiB sent 90 values of 1 MiB at once into a new namespace, and stored 14, 16 and 19 of them. That was on five busy cores, and a faster sender would store more.

**Cause.** Groups hear that a quota has been passed only at the next check, about every 40 ms.

**The attempt,** in commit 3589200cc, has been undone. Each node took about the tenant's quota in a second (`TenantPace`), whatever the namespace. The same bursts stored 8, 9 and 11.

| Option | Why not |
|---|---|
| Hand each group a share of the room in advance | It was designed and not built. Groups count only gross growth, so overwrites would wait for the directory, and so would every run with a quota while that is down. A new namespace has no share yet, and one long call in each group would still pass. |
| Hold a tenant's early calls in the relay | They would fill the window for bulk that all tenants share. So they go back to the client as `NOT_SENT`. |

**Its cost.** With a quota of 8 MiB, overwriting a value through one node fell from 23 MiB a second to 8. With 1 GiB it was 27 and 24 (one run each). The 90 calls were all answered after 6 s instead of 1 to 3, since refusals are paced too.

**Why it was undone.** It [made sums ten times as slow, and Redis writes fail](pace-hurt-sound-tenants.md), for tenants far below their quotas. A burst only passes a quota by what is sent in 40 ms, and the nodes' own limits still hold.

**Left to try.** Allow a tenant its free room in each check, rather than its quota in a second, and give a call that is turned back a place in line. Relays do not know that room yet, and a tenant near its quota would still have its sums slowed.

**Test.** A tenant's quota and a namespace's own are passed for the same reason, so they share `FloodStoriesTest.aBurstStopsNearItsNamespacesQuota`, which is expected to fail.
