"""Growing forests on a run. Workers that grow levels import none of scikit-learn, which takes over a second."""
