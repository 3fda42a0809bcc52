"""Sockets under the engine, driven by waiting threads or by an event loop."""
