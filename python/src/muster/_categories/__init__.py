"""Turns a column of text into one of numbers, by ordering its values by the target. See journal/categories.md.

A table's parts are first tallied, which chooses the values that are told apart. Then their targets are summed by value
and fold, which gives the order. Both summaries are bounded, and merge into the same whole however the table is cut.
"""
