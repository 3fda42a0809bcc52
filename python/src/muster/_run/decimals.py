"""Carries a driver's `decimal` context to its calls."""

from __future__ import annotations

import pickle
import sys
from typing import Any

_FIELDS = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"


def packed_context() -> bytes:
    """This thread's. It is empty if the context is as Python makes it."""
    decimal: Any = sys.modules.get("decimal")
    if not hasattr(decimal, "getcontext"):
        return b""
    context = decimal.getcontext()
    fields = [getattr(context, name) for name in _FIELDS]
    if fields == [28, "ROUND_HALF_EVEN", -999999, 999999, 1, 0] and context.traps == decimal.DefaultContext.traps:
        return b""
    traps = [signal for signal, is_set in context.traps.items() if is_set]
    return pickle.dumps({**dict(zip(_FIELDS, fields)), "traps": traps}, 5)


def use_context(packed: bytes) -> None:
    import decimal

    decimal.setcontext(decimal.Context(**pickle.loads(packed) if packed else {}))
