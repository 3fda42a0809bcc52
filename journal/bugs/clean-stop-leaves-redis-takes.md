# A node's clean stop left its Redis clients' takes waiting

**Found by** the independent test of the fixes for wrong answers.

**How it showed.** Redis clients waited in `take`, their node got SIGTERM, and they took again at another node. Twelve of twelve items that
were put after the node had exited reached nobody. A new script lost 21 of 21 items, permits and jobs of a deployed type, and as many after a
drain. Release 0.3.0 has the bug too.

**Cause.** Only the node knows the ids of its Redis clients' calls, and it exited without a word about them. Takes and acquires lapsed five
seconds later. A deployed type's wait never did, and not even closing the connection ended it.

**Fix.** From the start of a stop or a drain, `Departure` lets no take begin and withdraws those under way. A stop waits for the answers, for
items to be written to their sockets, and for whatever is being given back, and only then hands over. After two seconds it closes the
connections that still hold part of an item, which gives those back too. An unnamed wait on a deployed type is ended by a copy with a limit of 0,
at a stop and when its client closes. That copy is no withdrawal, so a call that need not wait still runs for a client such as `nc -N`.

A node that is killed or fenced off can do none of this. [known-dead-taker-loses-item.md](known-dead-taker-loses-item.md) has the rule for that.

**Cost.** A stop may spend four of its ten seconds here. A node serves no Redis takes while it is being drained. A client that shuts its
sending half gets `WITHDRAWN` for a deployed call that would wait.

**Tests.** `RedisStopIT`, and in `RedisConnectionTest` `aNodeStopsOnlyOnceItsTakeIsWithdrawnAndWhatThatGotIsPutBack`,
`aStoppingNodePutsBackAnItemThatItsClientIsSlowToRead`, `noTakeBeginsAtANodeThatIsBeingDrained` and
`aDeployedWaitEndsWithItsClientsInputAndNothingBehindItRuns`.
