"""Adds a field's targets up by district, with the covariance of what each gateway adds."""

from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.members import Members

MUTUAL = 0.95
"""Own errors cancel over a whole cluster. They are not trusted to cancel entirely."""


@dataclass(frozen=True)
class DistrictTotal:
    """The targets of one district."""

    which: Ints
    """Places in the field's arrays."""
    value: float
    gateways: Ints
    covariance: Floats
    age: float
    depth: float
    change: float
    """How far `value` lies above what its targets last read."""
    aligned: float
    """The deviation that `value` would have if all their errors went the same way."""


def totals(members: Members, field: PosteriorField) -> list[DistrictTotal]:
    found = []
    scale = members.scale
    mean, weights = scale.backward(field.mean), scale.weight(field.mean)
    district = members.district[field.targets]
    own, sd = _own(field, district, weights), np.sqrt(field.variance - field.falling)
    common, change = weights * field.common, np.broadcast_to(field.change, len(mean))
    for which in by_label(district):
        targets, weight = field.targets[which], weights[which]
        gateways, gateway = np.unique(members.gateway[targets], return_inverse=True)
        homes, home = np.unique(field.home[which], return_inverse=True)
        share = np.bincount(gateway * len(homes) + home, weight, len(gateways) * len(homes)).reshape(
            -1, len(homes)
        )
        covariance = share @ field.covariance[np.ix_(homes, homes)] @ share.T
        covariance += np.diag(np.bincount(gateway, own[which]).clip(0))
        shared = np.bincount(gateway, common[which])
        covariance += np.outer(shared, shared)
        depth, age = field.depth[which].mean(), float(np.minimum(field.age[which], 1e6).mean())
        gain = scale.gain(weight)
        found.append(
            DistrictTotal(
                which,
                scale.total(mean[which], sd[which]),
                gateways,
                covariance * gain**2,
                age,
                depth,
                gain * float(weight @ change[which]),
                gain * float(weight @ sd[which]),
            )
        )
    return found


def _own(field: PosteriorField, district: Ints, weights: Floats) -> Floats:
    """What each target's own error adds to the variance of its district's total."""
    own = weights * field.own
    if field.mates is not None and field.mutual is not None:
        together = district[field.mates] == district[:, None]
        own += MUTUAL * (field.mutual * weights[field.mates] * together).sum(axis=1)
    return np.asarray(weights * own)


def by_label(labels: Ints) -> list[Ints]:
    order = np.argsort(labels, kind="stable")
    return np.split(order, np.flatnonzero(np.diff(labels[order])) + 1)
