"""A run: a namespace, the workers that are kept alive for it, and the calls that they are given."""
