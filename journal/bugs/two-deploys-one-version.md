# Two deploys at once both reported version 2

**Found by** the independent test of backup, restore, upgrade and drain.

**How it showed.** Both commands succeeded and said version 2. Only the jar with the higher hash was in force.

**Cause.** The command chose its version from an earlier read, and a group dropped a deploy that did not supersede its own without an error.

**Fix.** The command tells the first group which version of each type it has compared its fields with. That group refuses if it has another,
and the command starts again.

**What else was considered.** Refusing only a second jar under one version would miss jars with different sets of types, whose versions
differ. The later one would then skip the check for lost fields.

**Cost.** One more call for each deploy.

**Tests.** `DeployedTypesTest.ofTwoDeploysThatWouldReplaceOneVersionTheSecondIsRefused` and
`UserTypesIT.deploysThatRunAtOnceGetAVersionEach`.

**Case.** `operator/two-deploys-one-version`.
