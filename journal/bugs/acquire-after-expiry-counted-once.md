# The simulator counted an expired acquire and the next one as one call

**Found by** the simulator, in seed 400054409 on d3cae1ed.

**How it showed.** Two permits were held at the end, and the check said that acquires of unknown outcome could hold only one.

**Cause.** That is also how a call that ran twice would look, so each logged call and each grant were printed. An unnamed `acquire` got lease 1,
but its answer was lost for longer than the 2 s for which this seed keeps records. Its retry got `EXPIRED` and did not run. The program
then made an equal call, which had a new client id and got lease 3, and was killed before the answer. So each of two calls ran once, and
neither caller was told that its call had not happened. `PermitLedger.isOpen` knew that a call which follows `EXPIRED` is new, but `inDoubt` did not.

**Fix.** Both use one rule. Only an unnamed client's `EXPIRED` starts a new request, so a call and those that resume it still count once.
Only the check was wrong.

**Tests.** `PermitLedgerTest.anAcquireThatFollowsAnExpiredOneMayHoldPermitsOfItsOwn` fails without the fix. It and
`anAcquireThatIsResumedHoldsItsPermitsOnce` require a violation for one more permit than each history allows.
