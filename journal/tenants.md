# Tenants and monitors

## The problem

Every driver needed a worker's token, and that reaches every namespace. With one token each, a second team read the first one's value, lifted its own quota and
dropped the other's run, and no log said so. Prometheus held the same token. Nothing here was timed: a call of another role pays one test of a field.

## Whose namespace is it?

A call names its namespace only by a generation, and only the directory knows the name.

| Option | Verdict |
|---|---|
| Trust the name in a namespace's token or a run token | No. A tenant signs its own run tokens, so it could pair its name with another's generation. |
| Put the tenant into the generation's high bits | No. A hash could collide, and a namespace that somebody else created under the prefix would be out of reach. |
| Tell every group the names | No. That is a sweep and a new field in every snapshot for each namespace. |
| **A relay asks the directory for the names, and remembers them** | Built. A generation never gets another name, so only a miss costs a trip, and all calls that miss share one. The price is that a tenant's first call at a relay needs the directory. |

A generation that has no name is answered as a dropped one is. A group would have accepted it, which would have let a tenant store data that no quota counts.
Three other paths act on a namespace without an admitted call, and each now asks the same question: the lookup of a refused call's record,
the notice that fails an allreduce's round, and a question about eras, which can close a namespace.

## One quota for many namespaces

A quota for each namespace would not keep a team from crowding others out, since it can create more. So the directory's primary adds up a prefix's namespaces,
and orders the groups as it does for one. The quota comes from its own file of tokens, so an operator changes it in one place.

The first design logged nothing at all. But groups are watched only while some namespace has had a quota. If a tenant was over its quota, and the line went
while the cluster was stopped, nobody would ever have lifted the block. So the log notes that a namespace is watched, and `TenantsIT` has that restart.

## The log of drops

A relay writes the line before it passes the request on. Writing it with the result would lose just the drops whose node died. Keeping who asked in the directory
would have given one place to look, but needs a new form of its state and of two calls.

## What failed

The limit of 1,000 namespaces was first checked against the names that the relay remembered. A listing that crossed a burst of creations then hid them, and the 1,001st passed
in one run of two. Each creation now waits for a listing of its own time. A burst can still pass the limit by what is under way.
