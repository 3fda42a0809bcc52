"""How the models of release 0.7.0 spell a cell. They must predict for ever as they did, so nothing here may change."""

from __future__ import annotations

from typing import Any

import numpy
import pyarrow
import pyarrow.compute

from .._lake.arrays import Array, as_array, as_texts
from .._lake.cells import Cells, is_text

PADDING = " \t"
GAP = "None"
_GAPS_IN_CSV = r"^(\\N|<NA>|#(N/A|NA|NULL!|DIV/0!|VALUE!|REF!|NUM!|NAME\?)|)$"


def texts_in(cells: Cells, name: str) -> tuple[Any, Array]:
    """The values, of which the last is the gap, and which each row has. Such a model lists their other spellings."""
    values, which = cells.texts(name)
    if cells.is_undeclared(name):
        values = pyarrow.compute.utf8_trim_whitespace(values)
        is_gap = as_array(pyarrow.compute.match_substring_regex(values, _GAPS_IN_CSV), bool)
        which = numpy.where(numpy.append(is_gap, True)[which], -1, which)
    values = pyarrow.concat_arrays([pyarrow.compute.utf8_trim(values, PADDING), as_texts([GAP])])
    return values, which % len(values)


def spelt(column: Any, arrow: Any) -> Any:
    """Of a frame's column, and that in Arrow's form if it has one."""
    kind = None if arrow is None else getattr(arrow.type, "value_type", arrow.type)
    if kind is not None and (is_text(kind) or pyarrow.types.is_integer(kind)):
        return arrow
    if isinstance(column, (pyarrow.Array, pyarrow.ChunkedArray)):
        column = arrow
        if getattr(kind, "extension_name", "").startswith("pandas.") and pyarrow.types.is_dictionary(column.type):
            whole = column.combine_chunks()
            values = numpy.asarray(pyarrow.chunked_array([whole.dictionary]).to_pandas(), object)
            column = numpy.append(values, [None])[as_array(whole.indices.cast(pyarrow.int32()), numpy.int32, -1)]
        else:
            column = column.cast(kind).to_pylist()
    return pyarrow.array(numpy.asarray(column, object).astype(str))
