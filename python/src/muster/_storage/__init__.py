"""The one door to files, wherever they are. Names are literal, nothing is cached, and passing faults are outlasted."""

from .places import Details, Place, url_in
from .retries import LostError
from .systems import anchored

__all__ = ["Details", "LostError", "Place", "anchored", "url_in"]
