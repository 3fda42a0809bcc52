# `save` replaced a good model with one that `load` refused

**Found by** the independent test of models, as `trees/saved-model-with-numpy-strings-cannot-load`.

**How it showed.** With labels of NumPy's `StringDType`, `save` returned and replaced the earlier file, and `load` raised an `OSError`.
Looking for the same mistake found two more: a subclass with a parameter of its own could not be fitted, and would have been saved as a model that `load` refuses. And a tree of another forest in `estimators_` failed at the first prediction.

**Cause.** Nothing ever read what `save` had written before it took the earlier model's place.

**Fix.** `save` loads its hidden file by the code of `load`, and checks each tree as it packs it. Only then does it move the file. Such labels are saved as objects, and only the parameters of Muster's own class are used.

**Cost.** A save reads its file once, and holds up to 512 MiB of it for that moment.

**Tests.** In `test_forest_saves.py`: `test_a_model_that_would_not_load_replaces_no_other`, `test_labels_that_are_numpys_strings_of_any_length_are_saved` and `test_a_subclass_with_parameters_of_its_own_is_saved_as_the_class_that_it_extends`.
