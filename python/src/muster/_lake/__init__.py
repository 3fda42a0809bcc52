"""Tables in files: finding the files, agreeing on the columns, and reading them in pieces."""

from .agreement import open_settled, open_table
from .cells import Cells
from .table import Piece, Table

__all__ = ["Cells", "Piece", "Table", "open_settled", "open_table"]
