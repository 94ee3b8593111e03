"""Adds a field's targets up by district, with the covariance of what each gateway adds."""

from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.members import Members

MUTUAL = 0.95
"""Own errors cancel over a whole cluster. They are not trusted to cancel entirely."""


@dataclass(frozen=True)
class DistrictTotals:
    """But for `of_target`, each has an entry for every district that has targets."""

    of_target: Ints
    first: Ints
    """One of its targets, as a sensor."""
    size: Ints
    value: Floats
    sd: Floats
    gateways: list[Ints]
    covariances: list[Floats]
    """Between what those gateways add to the error."""
    age: Floats
    depth: Floats
    change: Floats
    """How far `value` lies above what its targets last read."""
    aligned: Floats
    """The deviation that `value` would have if all their errors went the same way."""

    def __len__(self) -> int:
        return len(self.size)


def totals(members: Members, field: PosteriorField) -> DistrictTotals:
    scale, targets = members.scale, field.targets
    _, first, district, size = np.unique(
        members.district[targets], return_index=True, return_inverse=True, return_counts=True
    )
    weights, sd = scale.weights(field.mean, district), np.sqrt(field.variance - field.falling)
    gateways, covariances = _by_gateway(members.gateway[targets], field, district, weights)
    return DistrictTotals(
        district,
        targets[first],
        size,
        scale.totals(scale.backward(field.mean), sd, district),
        np.sqrt([covariance.sum() for covariance in covariances]),
        gateways,
        covariances,
        np.bincount(district, np.minimum(field.age, 1e6)) / size,
        np.bincount(district, field.depth) / size,
        np.bincount(district, weights * field.change).astype(np.float64),
        np.bincount(district, weights * sd).astype(np.float64),
    )


def _by_gateway(
    gateway: Ints, field: PosteriorField, district: Ints, weights: Floats
) -> tuple[list[Ints], list[Floats]]:
    """With S each gateway's weight on each cluster: S·C·Sᵀ, plus the common error, plus their own."""
    keys, row = np.unique(district << 32 | gateway, return_inverse=True)
    homes = len(field.covariance)
    shares = np.bincount(row * homes + field.home, weights, len(keys) * homes).reshape(-1, homes)
    common, own = np.bincount(row, weights * field.common), np.bincount(row, _own(field, district, weights))
    left, right = (np.column_stack([each, common]) for each in (shares @ field.covariance, shares))
    runs = [slice(*ends) for ends in pairwise(np.r_[0, np.bincount(keys >> 32).cumsum()].tolist())]
    gateways, own = keys & 0xFFFFFFFF, own.clip(0)
    return [gateways[run] for run in runs], [left[run] @ right[run].T + np.diag(own[run]) for run in runs]


def _own(field: PosteriorField, district: Ints, weights: Floats) -> Floats:
    """What each target's own error adds to the variance of its district's total."""
    own = weights * field.own
    if field.mates is not None and field.mutual is not None:
        together = district[field.mates] == district[:, None]
        own += MUTUAL * np.einsum("tm,tm->t", field.mutual, weights[field.mates] * together)
    return np.asarray(weights * own)
