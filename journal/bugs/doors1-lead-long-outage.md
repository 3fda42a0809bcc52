# A Redis pipeline went on behind commands that never ran

**Found by** the second independent test of the clients and connectors.

**How it showed.** After a node had been cut off for 140 s, later commands of its pipelines had run, and earlier ones had not.

**Cause.** The earlier ones were too old for their groups to tell whether they had run. They got `EXPIRED`, and the connection went on with
its queue.

**Fix.** After a change whose outcome is unknown, the node closes the connection and begins none of its other commands.

**Cost.** The client must connect again.

**Tests.** `RedisConnectionTest.nothingRunsBehindAChangeWhoseOutcomeIsUnknown`.
