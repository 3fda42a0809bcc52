"""The names of `typing` for type checkers, and light stand-ins at run time.

Importing `typing`, which imports `re`, would be a quarter of the time to a new process's first result.
"""

from collections import namedtuple
from collections.abc import Callable
from types import GenericAlias

__all__ = [
    "TYPE_CHECKING",
    "Any",
    "Callable",
    "Generic",
    "Literal",
    "NamedTuple",
    "Protocol",
    "TypeVar",
    "Union",
    "cast",
]

TYPE_CHECKING = False

if TYPE_CHECKING:
    from typing import Any, Generic, Literal, NamedTuple, Protocol, TypeVar, Union, cast
else:

    class Generic:
        __class_getitem__ = classmethod(GenericAlias)

    Any = Protocol = object
    Literal = Union = Generic

    def TypeVar(name, *constraints):
        return name

    def cast(kind, value):
        return value

    class _MakesNamedTuples(type):
        """The class must be in a module that imports `annotations` from `__future__`."""

        def __new__(cls, name, bases, body):
            if not bases:
                return super().__new__(cls, name, bases, body)
            fields = body["__annotations__"]
            made = namedtuple(name, fields, defaults=[body[field] for field in fields if field in body])
            for member in body.keys() - fields.keys():
                setattr(made, member, body[member])
            return made

    class NamedTuple(metaclass=_MakesNamedTuples):
        pass
