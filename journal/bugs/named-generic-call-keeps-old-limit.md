# A named client's repeated generic call kept its old wait limit

**Found by** the independent test of the newest fixes to waits.

**How it showed.** A named client's generic `call` of a deployed `draw` missed its deadline, and was repeated with a shorter or a longer limit.
The repeat ran under the old limit, in both clients.

**Cause.** A client [changes the limit of a wait that it resumes](resumed-wait-lapses-at-old-limit.md) only if it knows that the call waits.
A named client never [asks](timed-out-deployed-wait-stays.md), so it went by the method's name.

**Fix.** Where limits are concerned, any generic call of a deployed type counts as a wait, alone, as a step or in a chain. A limit means nothing to a call that does not wait.

**Cost.** A chain that is repeated under a shorter limit is allowed that limit once for each such call, whether it waits or not.

**Tests.** `DeployedWaitStoriesTest.aNamedClientsRepeatedGenericCallEndsAtItsOwnLimit` and `test_a_named_clients_repeated_generic_call_has_its_own_limit`.
