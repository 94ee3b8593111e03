"""Adds a field's targets up by district, with the covariance of what each gateway adds."""

from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.estimator.covariance.geometry import distinct
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.members import Members

MUTUAL = 0.95
"""Own errors cancel over a whole cluster. They are not trusted to cancel entirely."""


@dataclass(frozen=True)
class DistrictTotals:
    """The targets' sums. All but `of_target` have an entry for each district that has targets."""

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
    """The covariance of gateways' sums: S·C·Sᵀ, for weights S on clusters, plus common and own errors."""
    keys, row = np.unique(district << 32 | gateway, return_inverse=True)
    common, own = np.bincount(row, weights * field.common), np.bincount(row, _own(field, district, weights))
    runs = [slice(*ends) for ends in pairwise(np.r_[0, np.bincount(keys >> 32).cumsum()].tolist())]
    gateways, own = keys & 0xFFFFFFFF, own.clip((1 - MUTUAL) * np.bincount(row, weights**2 * field.own))
    covariances = [common[run, None] * common[run] + np.diag(own[run]) for run in runs]
    homes = len(field.covariance)
    shares = np.bincount(row * homes + field.home, weights, len(keys) * homes).reshape(-1, homes)[:, :-1]
    for number in distinct(district[field.home < homes - 1]).tolist():
        dark = shares[runs[number]].any(axis=0).nonzero()[0]
        share = shares[runs[number]].take(dark, axis=1)
        covariances[number] += share @ field.covariance[dark[:, None], dark] @ share.T
    return [gateways[run] for run in runs], covariances


def _own(field: PosteriorField, district: Ints, weights: Floats) -> Floats:
    """What each target's own error adds to the variance of its district's total."""
    own = weights * field.own
    if field.groups and field.mutual is not None:
        mates, group, district = field.groups.members, field.groups.of_target, district.astype(np.int32)
        together = district[mates].take(group, axis=0) == district[:, None]
        of_mates = weights[mates].astype(np.float32).take(group, axis=0) * together
        own += MUTUAL * np.einsum("tm,tm->t", field.mutual, of_mates)
    return np.asarray(weights * own)
