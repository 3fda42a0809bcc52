# No file or frame could be fitted on Python 3.9

**Found by** the independent test of suspected faults, as `suspects/frames-and-files-fail-on-python-3.9`.

**How it showed.** On Python 3.9, which the package allows, every fit of a file or a data frame raised a `SyntaxError`.

**Cause.** `_lake/table.py` had an assignment expression in a subscript, which needs brackets before 3.10. No check ran on 3.9.

**Fix.** The assignment has its own line. `python/check` fetches a Python 3.9 with NumPy 1 and the oldest scikit-learn, Numba and PyArrow that the package allows, unless `OLD_PYTHON` names one.

**Cost.** The first check on a machine fetches 1.1 GB.

**Tests.** `test_oldest_python.py` compiles every module there, and fits, saves and predicts from a frame, a CSV file and a Parquet file.
