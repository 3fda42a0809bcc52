# An expired acquire could keep permits after a clean close

**Found by** the review of the fault tests' history (commit a6c3c602).

**How it showed.** `PermitLedger` let an unnamed acquire that had ended `EXPIRED` hold permits for good, even if its client's `close` did not throw.

**Put back.** That branch of `PermitLedger.isOpen` is gone.

**What it showed.** [`close` was clean though an expired call had kept something](close-hides-expired-take.md).
