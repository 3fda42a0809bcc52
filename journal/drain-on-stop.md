# Draining on a stop

**Problem.** An autoscaler sends SIGTERM to several nodes at once and deletes them. Groups with two replicas among them never serve again.

**Options.** The housekeeper could call the directory's `drain` itself, but that skips the checks of room and of stuck groups, which need a survey
of all nodes. So the shutdown hook runs the code of `muster drain` as a client of its own node. The roster version already puts drains that
start together in order.

If all nodes get the signal, some drains begin and the last three are refused. Those three stop, and any unfinished drain could wait for ever.
So a node also gives up when its drain has been unable to go on for 15 s.

The Kubernetes manifest leaves the setting off, since a pod cannot tell a replacement from a removal.
