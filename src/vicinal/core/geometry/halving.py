"""Cuts a set of points into compact parts."""

from vicinal.core.arrays import Floats, Ints


def halve(xy: Floats, members: Ints, size_max: int) -> list[Ints]:
    """Cuts `members` across their longer side until no part is over `size_max`."""
    if len(members) <= size_max:
        return [members]
    places = xy.take(members, axis=0).T.copy()
    order = members[places[(places.max(axis=1) - places.min(axis=1)).argmax()].argsort(kind="stable")]
    middle = len(order) // 2
    return halve(xy, order[:middle], size_max) + halve(xy, order[middle:], size_max)
