# A forest's worker could run code on its driver

**Found by** reading the manual's admissions (A72). It has no case of its own, but for `suspects/damaged-file-changes-forest --pickle`.

**How it showed.** Whoever held a run token could put a pickle where the driver expected a tree, a survey, a score, a call's outcome or its error. The driver's own token reaches every namespace.

**Cause.** Everything between a run's processes was a pickle.

**Fix.** A forest's results have a format of their own, in `_forest/plain.py`: a head in JSON, and buffers. It can build only Python's plain values, arrays and the forest's named tuples, and calls none of their code.
Whole trees travel as they are saved, and the driver makes scikit-learn's objects. The children and features of both kinds of tree are checked before a compiled loop follows them.
Every call's outcome is read by an unpickler that can name no class or function. So is the result of a forest's own call, which is bytes or None. Its error may name only built-in errors and Muster's, and any other becomes the built-in one above it.

A worker could also name a URL for the driver to open: in an outcome, in the run's lists of files, or as a piece that it had counted. Some of fsspec's protocols read templates or other programs' settings when they are opened.
The driver now opens only disks, the common object stores and the kinds of URL that its program has given, and only the table's own pieces.

An unpickler with a list of NumPy's and Arrow's constructors would have been shorter, but is only as safe as each of those is with any arguments. Terms still go to workers as pickles, since a run token already runs code there.

**Cost.** A forest's error from another library loses its own class on the way to the driver, and keeps its text and traceback. The results of a program's own calls stay pickles, since they may be any object.

**Tests.** `test_forest_plain_data.py`.
