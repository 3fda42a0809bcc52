# A newcomer reads the manual

Before 0.7.0, a reader followed the manual from a fresh clone, with no source or test open. **The reader was a model,** in the part of a machine-learning engineer who had never seen Muster.
No person has tried the manual in this way, and a model probably forgives dense sentences that a person would not.

The machine had four cores and only a loopback network. Python's dependencies were installed already, so pip never had to resolve them from an index.

## What was tried

| Page | How | Result |
|---|---|---|
| The README | Both scripts, `local start`, `runs`, `local stop` and `demo` | As written |
| Forests, runs, watching, the tutorial in Python and Java, and rounds | Their scripts, unchanged | As written |
| The nightly forest | All four scripts against SeaweedFS 4.18, and the night twice | As written, with the same figures both times |
| Lambda | The script, through botocore, against a stand-in written for this reading | It worked on workers with the driver's packages, and **failed on workers with the image's**. |
| Slurm | The script with 200 workers, on one real node of three CPUs | As written. It gave the importances that Lambda gave, and left no job behind. |
| Installing | From a wheel, a `git+file://` URL and the archive, outside any checkout | Each trained the same forest on the secured cluster below. |
| Deployment | Three secured nodes from the archive, with other paths and addresses, and without systemd | It worked at the second try. |
| Backups | A file, a pipe into a new cluster, and one namespace both beside itself and after a drop | As written |
| Upgrading | From 0.6.0 one node at a time, one node back and forward again, and `upgrade finish` | As written, with each refusal that the reader provoked |

Kubernetes, Docker, AWS, the systemd units and upgrades from 0.5.0 or earlier were not tried. The deployment's second try was still running when the reader opened the source.

## What failed

**The guides to Lambda and Kubernetes built an image that could not run their own script.** The image has no scikit-learn, since growth by levels needs none. But the script leaves `growth` to its default,
which grows whole trees on a table of up to 67 million cells. The fit ended with `No module named 'scipy'`. The guides' tests use the driver's Python for their workers, and the image's test asks for levels, so neither saw it.

The reader found this only after reading the source, although the page on platforms did say that `growth="trees"` needs scikit-learn. It was shown by hiding packages from the stand-in's workers, and not with a real image.
Passing `growth="levels"` worked, and so did giving the workers scikit-learn. The guides now do the second, since the script then stays the same as on one machine.

| Smaller finding | What changed |
|---|---|
| The README's eight workers grow none of its trees, and the nightly guide's three show as idle while it trains. The driver grows so small a forest itself, which only one line of the reference said. | The README says so, and the reference begins with it. |
| The deployment did not say where its first `muster` command comes from, that `listen` and `join` are commented out, or how a script then connects. The second cost the first try. | It says all three. |
| An ordinary user cannot install the client from an archive that root has unpacked, because pip writes into `python/`. | The deployment says to unpack a copy of your own. |
| `fit` after the model's run has ended raised `cannot schedule new futures after shutdown`, although `score` worked. | The guide says how to fit again. The message was reported. |
| With no cluster running, `muster.Run` said `$namespaces all create did not happen`, followed by the refused address. | The message was reported. |

A mistyped label, excluded column, table or function, a timestamp as a feature, an output folder inside the source, and a time limit beyond Slurm's partition each gave an error that named the cause.

## What took two readings

The guides read well. The trouble was in the reference pages and the promises, and was of three kinds:

- **Words that no page defined.** "Gap", "code", "rank" and "levels" came before any explanation, and the glossary gave "level" only its meaning for teams. It now has a section on forests.
- **A rule without what it is compared with.** "A share is never one of the total weight" answers a question that only its writer had asked. Such sentences now name both sides, or give an example.
- **Limits as riddles.** Among the things that are not promised were "Results for ever" and "Remembering a difference that all its witnesses forget". Each heading now says what is not promised.

One suspicion was wrong. A run whose `storage=` named a missing bucket succeeded, although the manual says that the bucket must exist. The bucket was there afterwards, and the likely cause is that SeaweedFS creates one on the first write.
