# A finished fit failed because a worker deleted the same files

**Found by** the full suite, once.

**Cause.** The driver removed a fit's folder while a worker was still removing its moved rows, and took a file that had gone for an error.

**Fix.** Deleting a folder tolerates files that vanish meanwhile.

**Test.** `test_storage_deletion.py`.
