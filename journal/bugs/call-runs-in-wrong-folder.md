# A replaced worker, or one on Slurm, read another folder's files

**Found by** the independent test of the executor, in `executor/replaced-worker-reads-wrong-folder` and `executor/slurm-workers-stay-in-old-folder`.

**How it showed.** 20 of 40 calls gave another folder's file, with no error.

**Cause.** A local worker took the folder that it started in for the driver's first. Slurm's workers never followed the driver.

**Fix.** The call's setting names the folder, and a worker whose event says `follows` always enters it. `are_first_folders` is gone. Three relatives went with it: a call that changed its folder moved the worker's later calls,
a driver in a deleted folder left its calls in the last one, and a launched worker's stand-in started wherever the call had moved. A worker that a launcher of the user's starts in the driver's own folder follows it too. On Slurm the folder is now part of a call's digest.

**Cost.** One `stat` for each call.

**Test.** `test_run_surroundings.py`: the drawn programs, and the two tests of folders. `test_launchers.py::test_slurms_workers_follow_the_drivers_folder`.
