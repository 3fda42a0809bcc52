# The pipeline could not be pickled on NumPy 1

**Found by** the independent test of things seen once, as `echoes/pipeline-cannot-be-pickled-on-numpy-1`.

**How it showed.** With NumPy 1, pickling `to_sklearn()` of a model with a category raised a `PicklingError`.

**Cause.** The pipeline held `numpy.char.strip`, which there names a module that cannot be imported.

**Fix.** It trims with Python's own `strip`.

**Cost.** None.

**Test.** `test_oldest_python.py` pickles a pipeline, on the Python with NumPy 1 that `python/check` fetches.
