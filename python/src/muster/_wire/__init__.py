"""Bytes to and from frames, calls and values, as docs/protocol.md describes them."""
