# A manual that can be read, and a reference that stays current

## The problem

The manual had been cut to a word budget, release after release, and had become a specification. Terms were used before they were explained, the rare case stood
beside the usual one in the same sentence, and the glossary was in the guide to the code. A reader who wanted a signature, an option or the meaning of an error had to open the source.

## The prose

Each page now says first what the thing is for, and gives the usual case before the edges, which have headings of their own. The pages kept their paths and their linked headings,
and `docs/README.md` sorts them into guides, reference, running a cluster and internals. Folders for those four would have broken the paths in systemd's units, in tests and in the journal.

To lose nothing, a script listed every number and every span of code that a page had had and no longer had. Each one that it found had moved or been respelled.
That check cannot see a lost sentence that has neither, so each page was rewritten from the old one sentence by sentence.

Spelling a short sentence out means choosing one of its readings, so about 80 calls were tried on a running cluster. They showed four statements that were wrong or too wide:

| The text said | What happens |
|---|---|
| A deleted set of tasks keeps its name. | Only if a worker had begun it. |
| After an anonymous arrival is given up, the client refuses a second. | It refuses a second *wait*. An `arrive` is made, and counts. |
| `Barrier`'s docstring: a new wait resumes a given-up arrival. | The new wait is refused. |
| An allreduce's `status` is as a barrier's. | It has no `arrived`. |

One wrong guess of the rewrite was caught in the source: `MUSTER_TLS_CA` does not replace only the authority of `MUSTER_CREDENTIALS`. With it, that folder is not read at all.

## The reference

| Option for Python's signatures | Result |
|---|---|
| pdoc, griffe2md, sphinx-markdown-builder | The search of conda-forge, from which the build gets its tools, found none of them. |
| Sphinx | Available, but not tried. It makes HTML or plain text, and the manual is read as Markdown in the repository and the archive. |
| Griffe, the reader behind mkdocstrings, and a short script that writes Markdown | Chosen. It reads the source without importing it, and the script can show `Request[int]` as the `int` that a caller gets. |

The page of commands is each command's `--help`, asked of the real program, so it also covers the tools that the server's jar lacks. Both pages take about 20 s to make,
nearly all of it in starting JVMs, so the test that they are current is a slow one. Java's signatures are the Javadoc that `mvn package` already made.

`docs/errors.md` is written by hand, since advice cannot be generated. Its tests collect the statuses, both clients' exceptions, the Redis port's first words and the exit statuses from the source,
and demand a row for each.
