"""Keeps leases alive while their holders compute: from a thread, and from a standby process."""
