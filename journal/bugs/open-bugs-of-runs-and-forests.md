# The open bugs of runs and forests

The independent tests of release 0.7.0 found these, or that release admitted them. No fix has been tried yet. Each test states the right behaviour, and is marked as expected to fail.

The Python tests that have the mark `known_bug` count only the exception `BugShown` as their bug. So one that breaks on its way there fails the build, as one does that starts to pass. Where a bug is that something never happens, its test waits five seconds for it. Whoever mends the bug deletes the mark, and gives that wait the usual minute.

Some tests stand in for a part of their case. The stuck captain's thread does not really hold the GIL, the task out of bag has a simulated clock, and the tests of memory count bytes at a small size, with no real limit.

## Memory

| Case | Cause | Test |
|---|---|---|
| `chores/small-parquet-overruns-worker-memory`, `platforms/scoring-task-outlasts-short-worker` | Pieces, bundles and tasks are cut by stored bytes, not by cells. | `test_known_forests.py::test_a_worker_reads_no_more_than_its_memory_at_once_from_a_file_that_is_well_compressed`, `test_known_forests.py::test_a_task_of_scoring_has_few_rows_however_well_they_are_compressed` |
| `chores/whole-tree-overruns-worker-memory` | `_finish` in `_teams/program.py` holds all of a tree's subtrees and the grafted tree. | `test_known_forests.py::test_a_tree_that_is_larger_than_a_workers_memory_is_stored_in_parts_or_refused` |
| `platforms/freed-heaps-overrun-worker-memory` | glibc keeps the top of each thread's arena. | `test_known_forests.py::test_a_forests_worker_does_not_keep_what_each_of_its_threads_has_freed` |
| `chores/stand-in-doubles-worker-memory` | The forest's long call passes for a blocked call, and gets a stand-in. | `test_known_forests.py::test_a_forests_worker_starts_no_second_one_when_another_has_died` |

## Runs that fail

| Case | Cause | Test |
|---|---|---|
| `platforms/brief-outage-outlasts-short-workers`, A46 | Retries ignore the time that the worker has left. | `test_known_forests.py::test_a_worker_leaves_before_its_limit_while_storage_is_away` |
| `platforms/out-of-bag-task-outlasts-short-worker`, A47 | A task's size follows neither its requests nor its worker's life. | `test_known_forests.py::test_a_task_out_of_bag_ends_within_its_workers_life_though_reads_are_slow` |
| A50 | The check counts the least that a forest needs, and none of a classifier's trees. | `test_known_forests.py::test_a_fit_that_passes_its_check_of_room_needs_little_more` |
| `executor/dead-workers-results-fill-quota` | Only its writer or the next driver deletes an unreported result. | `test_known_calls.py::test_what_a_dead_worker_had_stored_of_its_result_is_freed` |
| `platforms/waking-function-fails-run` | Three refused looks, or eight refused launches, are final. The test has the first. | `test_known_workers.py::test_a_run_waits_for_a_lambda_function_that_is_waking` |
| `platforms/usual-tls-context-starts-no-worker` | All its authorities go into one variable, which Linux limits to 128 KiB. | `test_known_workers.py::test_a_context_that_trusts_the_usual_authorities_too_starts_workers` |
| `executor/death-while-loading-counts-as-overdue` | `RunCalls.blame` counts all the time for which the call was held. | `test_known_workers.py::test_a_call_whose_worker_dies_within_its_limit_runs_again_however_long_it_took_to_load` |
| `executor/joblib-batch-breaks-call-limit`, `executor/joblib-restart-repeats-finished-calls` | The backend submits each of joblib's batches as one call. | `test_known_calls.py::test_the_limit_of_a_call_holds_for_each_of_joblibs_calls_by_itself`, `test_known_calls.py::test_a_restarted_driver_reuses_joblibs_calls_however_they_are_batched` |
| `echoes/interrupt-in-call-kills-workers` | A worker takes every such exception for a signal. | `test_known_calls.py::test_a_call_that_raises_keyboard_interrupt_fails_once_and_ends_no_worker` |
| A91 | Nothing can replace a process of the user's own. | `test_run_drivers.py::test_nor_does_an_edit_fail_other_calls_on_a_worker_that_the_user_started` |
| A92 | The object that was put back names no file. | `test_run_drivers.py::test_the_driver_may_borrow_the_name_of_a_module_that_replaced_itself` |
| `echoes/run-of-0.5.0-cannot-be-reopened` | That release's queue has the name of today's line of calls. | `test_known_calls.py::test_a_run_that_a_driver_of_release_0_5_0_left_can_be_opened` |

## Hangs

| Case | Cause | Test |
|---|---|---|
| `executor/duplicate-takes-worker-of-awaited-call` | Nothing takes a worker back from a duplicate. | `test_known_calls.py::test_a_duplicate_gives_way_to_the_call_that_its_original_waits_for` |
| A51 | Only a thread of Python's hands a batch back. | `test_known_calls.py::test_a_call_that_holds_the_gil_does_not_hold_up_the_rest_of_its_batch` |
| A49 | Only the stuck worker gives its batch back, while its standby renews its leases. | `test_known_forests.py::test_another_worker_leads_the_batch_of_one_that_is_stuck_with_the_gil` |
| `executor/stuck-worker-starves-next-call` | The fleet counts held places, not idle workers. | `test_known_workers.py::test_a_worker_that_is_stuck_in_an_overdue_call_does_not_keep_out_another` |
| A54 | The run cannot tell a lost launch from a queued one. | `test_known_workers.py::test_a_launch_function_that_brings_no_worker_fails_the_run_within_hours` |
| `executor/killed-driver-leaves-worker-with-gil`, A52, A53 | A worker must end itself, and all its ways but one need the GIL. | `test_known_workers.py::test_a_local_worker_that_holds_the_gil_ends_with_its_driver`, `test_known_workers.py::test_a_losing_duplicate_that_holds_the_gil_gives_up_its_worker`, `test_known_workers.py::test_an_overdue_call_that_holds_the_gil_is_ended_though_it_uses_faulthandler` |
| `executor/cancel-leaves-compiled-call-running` | The watch ends the process only in a run with `call_limit` or `duplicates`. | `test_known_workers.py::test_cancelling_a_run_ends_a_launched_worker_in_compiled_code` |
| `platforms/slow-deletes-hold-finished-model` | `Job._end` clears before the fit returns, and so do late workers. | `test_known_forests.py::test_a_fit_gives_its_model_without_waiting_for_slow_deletes` |
| A115, its second half | The end waits for a write that has lost to delete its file. | `test_known_forests.py::test_a_stalled_write_that_was_made_again_holds_up_neither_the_fit_nor_closing` |
| `platforms/throttled-workers-do-not-slow-down`, A115 | The numbers of requests and repeats at once are constants. | `test_known_forests.py::test_a_storage_that_is_slow_for_all_gets_few_requests_twice` |
| `platforms/healthy-fit-records-time-limit-errors` | A captain's steps do not look at the clock. | `test_known_forests.py::test_a_worker_leaves_before_its_limit_while_deletes_are_slow` |

## Other broken promises

| Case | Cause | Test |
|---|---|---|
| A84 | There is no standby to renew it. | `test_standby.py::test_a_short_lease_of_a_task_is_kept_too`, `test_standby.py::test_a_lease_outlasts_a_standby_that_is_killed_with_its_understudy` |
| A94 | Only so many keys of such steps are kept. | `test_places.py::test_a_step_may_fall_inside_a_loop_that_has_had_very_many` |
| `chores/closed-run-keeps-histograms` | A job lists only its maps for clearing. | `test_known_forests.py::test_closing_a_run_frees_the_totals_of_an_unfinished_fit` |
| A93 | That is how a driver learns which version of each module was loaded. | `test_known_workers.py::test_importing_the_client_leaves_pythons_loader_as_it_is` |
| `trees/unlisted-methods-are-missing` | They were never written. | `test_known_forests.py::test_a_fitted_classifier_has_the_rest_of_scikit_learns_methods` |

## Records and the status page

| Case | Cause | Test |
|---|---|---|
| A103 | Only a thread of Python's reports for it. | `test_known_records.py::test_a_driver_that_holds_the_gil_is_not_shown_as_crashed` |
| platforms/healthy-fit-records-time-limit-errors, its second cause | The loss of the forest's long call is recorded before it is forgiven. | `test_known_forests.py::test_a_fit_that_outlives_its_workers_records_no_error` |
| A104 | They follow the cluster's time, which has the step. | `OutageTimesTest.norDoesItCountInARunsWorkerSeconds` |
| the known issue on records | All runs share one bound. | `RunRecordsTest.otherRunsLongErrorsDoNotPushOutARecordOfToday` |
| page, row 10 | A traceback is cut to its end. | `test_known_records.py::test_a_long_error_keeps_its_file_and_line_in_the_record` |
| page, row 1 | Each sits in one long call. | `test_known_records.py::test_a_forests_workers_that_have_nothing_to_do_count_as_idle` |
| page, row 2 | The parties of its allreduces are shares. | `test_known_records.py::test_a_forests_slow_round_names_the_worker_that_was_last` |
| page, row 3 | A stage that has all its results ends its sets by aborting them. | `test_known_records.py::test_a_finished_fit_leaves_no_aborted_set_on_the_page` |
| page, row 7 | It lists only namespaces that exist. | `test_known_page.py::test_the_page_finds_the_rounds_of_a_namespace_that_was_dropped` |
| page, row 8 | A barrier knows only the names that its parties give it. | `test_known_page.py::test_a_named_worker_that_is_missing_from_a_barrier_is_named` |
| page, row 9 | The search applies only to runs. | `test_known_page.py::test_a_search_finds_a_namespaces_barrier_behind_a_hundred_others` |

## Only time

| Case | Cause | Test |
|---|---|---|
| A111 | Each level of the top splits off few rows. | `test_known_forest_costs.py::test_one_hot_columns_take_few_rounds_over_a_table_that_no_worker_holds` |
| A112 | Each stage reads them again. | `test_known_forest_costs.py::test_each_file_is_read_once_though_the_workers_cannot_hold_the_rows` |
| A113 | A worker goes through its shares for each group of trees. | `test_known_forest_costs.py::test_too_few_workers_load_their_shares_no_more_often_for_more_trees` |
| A116 | A run does not share them. | `test_known_forest_costs.py::test_a_worker_with_no_compiled_loops_gets_them_from_its_run` |
| A118 | Its place comes back only when its lease has run out. | `test_known_workers.py::test_a_killed_launched_worker_is_replaced_before_its_lease_runs_out` |
| A119 | It has no will between levels. | `test_known_workers.py::test_a_teams_next_level_does_not_wait_for_a_worker_that_has_died` |

## With no test

| Case | What happens | Why it has no test |
|---|---|---|
| A48 | On many machines, workers of a large forest passed `worker_memory` by 7 to 35%. | It was seen only at that size. The tests of memory above cover the causes that are known, but not the transfers' buffers. |
| A114 | With thousands of workers, reading and binning take about twice as long as with a thousand. | It takes thousands of workers on many machines. |
| A117 | Some small fits of whole trees were 16 to 51% slower than in 0.6.0. | It is unexplained, and only a timing shows it. |
| page, row 4 | After a fit with no fault, the status page sometimes says that a live worker "was late, and was not heard from again". | It showed in 2 of 8 fits, and has not been traced, so no test could fail every time. |

Row 6 of the status page has its test in `test_known_store.py`. The four smaller things at the end of the notes on the status page have no tests either. Nor have the other halves of three rows: a driver that ends during an outage (A103), an outage that `explain` puts into the wrong round (A104), and the wrapped signal handlers (A93).
