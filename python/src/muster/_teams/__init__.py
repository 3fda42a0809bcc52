"""Forests on tables that no worker can hold. Teams grow the trees' tops, and single workers the subtrees below."""
