"""Forests on tables that no worker holds. Workers hold shares of the table, and take chores from queues."""
