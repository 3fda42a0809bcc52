# Two parts of tables with logs were read with their outdated files

**Found by** a new independent test of storage.

**How it showed.** Two fits trained on 200 rows, of which 100 were current, and gave no warning. One source was a link to a partition of Delta Lake. The other was a partition of Iceberg, read by a role that may list only `data`.

**Cause.** The search for a log climbed only the source's own name, and a link's has no `=`. The refusal to list Iceberg's `metadata` was passed over silently.

**Fix.** On a disk it also climbs from the real path of each folder that has files. Every refused look for a log gives the warning.

The same test pointed out that a link such as `latest`, beside the partitions, doubled a day's rows now that links are followed. A source now gives each real folder's files once.

**Cost.** On a disk, the real path of each folder is looked up. A glob over 3,000 folders took 0.38 to 0.48 s of CPU, where it had taken 0.25 to 0.28 s (three pairs, alternately, on a busy machine).

**Tests.** `test_a_link_does_not_hide_a_tables_log` and `test_a_folder_that_a_link_leads_to_again_is_read_once` in `test_listings.py`, and `test_a_role_that_may_not_look_for_icebergs_log_is_warned` in `test_storage_faults.py`.
