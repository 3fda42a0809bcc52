# Unpacking a new release under a running node failed its deployed types' calls

**Found by** the independent test of the operator's tools, as `ops-unpacking-breaks-deployed-types`.

**How it showed.** 0.7.0 was unpacked over the folder of running nodes of 0.6.0. Every call of a deployed type then failed, and the nodes kept their groups.

**Cause.** A node starts the JVM for deployed code when it first needs it, from its jar's path. The other release's process died on the first request, which was taken for the call's failure.

**Fix.** That process now greets with its version. A node that finds another one treats it as a JVM that does not start: it hands its groups to others, and `status` says to restart it.
A node of 0.7.0 makes no such check, so this release's process also serves that release's requests, as 0.7.0's would.

**Cost.** None. **Test.** The test of a JVM that cannot be started, in `TypeKitTest`.
