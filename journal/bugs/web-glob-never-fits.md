# No glob on a web server could be fitted

**Found by** a new independent test of storage. 0.7.0 has it too.

**How it showed.** `fit("http://host/t/*.csv")` said that a file had changed during the training. A list of the same files worked.

**Cause.** A server's index has no sizes, so the listed size differed from the one found after the reading. The earlier test only listed, and never fitted.

**Fix.** The search asks for the details of each file that was listed without a size. Three gaps behind it are closed too. Escaped names such as `day%3D1` are compared as people spell them, also in the search for a log. Links that begin with `./` count. A length of 0 is taken for unknown, since some servers tell that to every `HEAD`, and the file was then skipped.

**Cost.** One request for each file, one at a time within a folder.

**Tests.** `test_a_glob_on_a_web_server_gives_the_model_of_its_files` and `test_a_partition_on_a_web_server_is_known_by_its_escaped_name` in `test_listings.py`.
