"""A fitted forest: predicting with it here or on a run's workers, and saving it. See journal/serving-forests.md.

Workers import it, so nothing here needs scikit-learn.
"""
