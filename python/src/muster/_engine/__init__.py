"""Identity, retries and the choice of a node. Time and bytes are handed in, and nothing here blocks."""
