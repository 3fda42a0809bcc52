"""The loops that Numba compiles. It takes most of a second to load, so they are imported only where they are called.

None of them allocates, and they use unsigned indices where those spare Numba's checks for negative ones.
"""
