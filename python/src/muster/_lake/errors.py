"""Errors that name their file."""

from __future__ import annotations

import csv
import gzip
import lzma
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import contextmanager

import pyarrow

_OF_CONTENTS = (ValueError, EOFError, csv.Error, gzip.BadGzipFile, lzma.LZMAError, zlib.error, zipfile.BadZipFile)


@contextmanager
def naming(url: str) -> Iterator[None]:
    """Bad contents give a `ValueError`. A failure to fetch them, which may pass, gives an `OSError`."""
    try:
        yield
    except (ImportError, MemoryError, Warning):
        raise
    except (*_OF_CONTENTS, pyarrow.ArrowException) as error:
        raise ValueError(f"{url}: {error}") from None
    except FileNotFoundError:
        raise FileNotFoundError(f"{url} does not exist") from None
    except PermissionError as error:
        raise PermissionError(f"{url}: {error}") from error
    except Exception as error:  # A file system's client has kinds of its own.
        raise OSError(f"{url}: {error!r}") from error
