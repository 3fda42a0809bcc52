"""This package's release, which `pyproject.toml` reads too."""

RELEASE = "0.8.0"
