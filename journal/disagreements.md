# Where the manual of 0.3.0 disagreed with itself

An independent list of the promises found 23 places where one page stated without limit what another restricted. Each was read again against today's manual.
The changelog's sections for earlier releases were left as they were published.

## The stronger statement was made true, in part

| Subject | What was fixed | What is left |
|---|---|---|
| Old copies of folders serve no old data. | Copies put back in place, two folders left behind, and clients that saw the later state. | Whole-disk snapshots and the other cases of the known issues. |
| A client whose addresses lead to two clusters refuses. | It goes on asking silent addresses and balancers. | A cluster that it is never shown, which is a known issue. |
| A dying client's item is not lost. | A taker whose connection has ended gets nothing. | An item already on its way, which is a known issue. |
| A follower always catches up. | Refills end under any load. | A heap or disk that cannot hold the data. |
| A withdrawn token does not come back. | A wrong clock no longer lets it. | The first minute, in which a half-copied file must do no lasting harm. |

## The restriction is the design, and both pages now state it

| Subject | Why the stronger statement cannot or should not hold |
|---|---|
| A refused call may end a round or a set of tasks. | The other parties would otherwise wait for ever. |
| A full node may refuse a named client's reads and takes. | Their results must be kept for reruns. `read` and `delete` still work. |
| `trust-disk` for an old copy, and a machine cloned with its memory. | Nothing tells either from the truth. |
| Only tasks and named workers may be run again. | Any other rerun makes new calls. |
| The Redis port has transactions on one `{tag}`. | It is more than was promised elsewhere. |
| Some results stop at 16 MiB, and the largest call needs a heap that holds little else. | These are two stated limits, and a call past either is refused. |
| A rerun's leases act on the present, and a wait with no limit passes an earlier run's, in a chain too. | Replaying them would let two workers hold one permit, or fail a wait that has no limit. These are two of the 23. |
| `close` withdraws a named client's waits, and its death does not. | Only a client that died will be run again. |
| An anonymous arrival counts after its deadline. | The outcome is unknown, and a wait limit is the way to withdraw it. |
| An acknowledged result is freed at once, and a step's is kept. | Neither can be asked for in vain by a program that follows the manual. |
| A restart without shared memory counts as a reboot. | The mark is the only proof that the disk has forgotten nothing. |
| Some half-done work does not carry over an upgrade. | The earlier release did not record enough. It is refused, and the changelog says which. |
| `damaged-*` files may be deleted. | The node does not use them. |
| `/health` and `/ready` need no token. | Load balancers have none. |
| An allreduce's refused party gets its refusal, and the others `ABORTED`. | The cause is then plain to the party that has it. |
| A deleted set of tasks keeps its name. | A late worker would do it again. |
| Deployed code is not sandboxed. | Its faults cannot stop a node, but hostile code is another matter. |
