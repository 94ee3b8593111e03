"""Races small neural networks against the product's linear rule, at 95%, on the tuning runs.

python -m experiments.network.race ROWS [1/1]
"""

import sys
from pathlib import Path

import jax
import jax.numpy as jnp
import numpy as np
import optax
from benchmarks.estimator.tuning.sample import Sample, weights
from scipy.optimize import brentq
from scipy.special import expit
from vicinal.estimator.doubts import SIGNS
from vicinal.estimator.unseen import IS_ALARM, TERMS
from vicinal.estimator.widths import USUAL

HIDDEN, FOLDS, STEPS, BATCH = (0, 8, 32), 3, 2000, 128
PRICE, SOFTNESS, RESTRAINT, HELD, MISSES = 350, 0.12, 0.004, 0.93, 0.003


def offsets(net, signs, room, sd, floor):
    """(runs, rows, 2). The four outputs scale each side, the alarms and the rest of the room."""
    out = signs @ net["linear"] + jnp.tanh(signs @ net["inner"] + net["bias"]) @ net["outer"]
    sides = jnp.maximum(sd[..., None] * jnp.exp(net["base"] + out[..., :2]), floor)
    room = (room * jnp.exp(net["room"] + out[..., 2 + IS_ALARM])).sum(axis=-1)
    return sides.at[..., 1].set(jnp.sqrt(sides[..., 1] ** 2 + room**2))


def strain(sides, error):
    return jnp.log((jnp.abs(error) + 1e-9) / jnp.where(error > 0, sides[..., 1], sides[..., 0]))


def log_score(sides, error):
    beyond = (error[..., None] * jnp.array([-1, 1]) - sides).clip(0)
    return jnp.log((sides + 40 * beyond).sum(axis=2).mean(axis=1))


def loss(net, inputs, error, weight):
    sides = offsets(net, *inputs)
    each = strain(sides, error)
    fixed = jax.lax.stop_gradient(each)
    need = jnp.quantile(fixed, HELD, axis=1)
    near = jax.nn.softmax(-0.5 * ((fixed - need[:, None]) / SOFTNESS) ** 2)
    excess = SOFTNESS * jax.nn.softplus((need + ((each - fixed) * near).sum(axis=1)) / SOFTNESS)
    size = sum((net[name] ** 2).sum() for name in ("linear", "inner", "outer"))
    costs = jnp.column_stack([log_score(sides, error), PRICE * excess / (1 + excess / 0.7)])
    return (weight * costs).sum() + RESTRAINT * size


def needs(sides, error):
    return np.quantile(strain(sides, error), HELD, axis=1)


def train(hidden: int, inputs: list[np.ndarray], error: np.ndarray, weight: np.ndarray) -> dict:
    """Runs that come near to a miss are drawn more often, and count for less."""
    random, weight = np.random.default_rng(0), weight / weight.sum(axis=0)
    net = {
        "base": jnp.full(2, 1.6),
        "room": jnp.full(TERMS, -1.5),
        "linear": jnp.zeros((len(SIGNS), 4)),
        "inner": jnp.array(random.normal(0, 0.15, (len(SIGNS), hidden))),
        "bias": jnp.array(random.normal(0, 0.5, hidden)),
        "outer": jnp.zeros((hidden, 4)),
    }
    adam = optax.chain(
        optax.clip_by_global_norm(3), optax.adam(optax.cosine_decay_schedule(0.02, STEPS, 0.02))
    )

    @jax.jit
    def step(net, state, *batch):
        change, state = adam.update(jax.grad(loss)(net, *batch), state)
        return optax.apply_updates(net, change), state

    state = adam.init(net)
    for number in range(STEPS):
        if number % 200 == 0:
            nearness = 0.03 + expit((needs(offsets(net, *inputs), error) + 0.45) / 0.15)
            chance = np.sqrt(weight[:, 0]) / 4 + np.sqrt(weight[:, 1]) * nearness
            chance /= chance.sum()
        runs = random.choice(len(chance), BATCH, p=chance)
        share = weight[runs] / (BATCH * chance[runs, None])
        net, state = step(net, state, [each[runs] for each in inputs], error[runs], share)
    return net


def scaled_score(sides: np.ndarray, error: np.ndarray, weight: np.ndarray) -> float:
    """Once it is scaled to the same smoothed share of runs that miss."""
    need = needs(sides, error)
    factor = np.exp(brentq(lambda log: weight[:, 1] @ expit((need - log) / 0.1) - MISSES, -3, 6))
    return float(np.exp(weight[:, 0] @ log_score(factor * sides, error)))


def main(folder: str, key: str = "1/1") -> None:
    sample = Sample.load(sorted(Path(folder).glob("*.npz")), key)
    doubt, error, weight = sample.doubt, sample.error, weights(sample.names)
    signs = (doubt.signs - doubt.signs.mean(axis=0)) / (doubt.signs.std(axis=0) + 1e-6)
    inputs = [sample.by_run(each) for each in (signs, doubt.room, doubt.sd, doubt.quantiles[..., USUAL])]
    fold = np.array([int(name.split(":")[1]) % FOLDS for name in sample.names])
    for hidden in HIDDEN:
        outside, inside = np.zeros((2, *error.shape, 2), np.float32)
        for kept in (fold != each for each in range(FOLDS)):
            net = train(hidden, [each[kept] for each in inputs], error[kept], weight[kept])
            sides = np.asarray(offsets(net, *inputs))
            outside[~kept], inside[kept] = sides[~kept], sides[kept]
        scores = (f"{scaled_score(each, error, weight):.4g}" for each in (inside, outside))
        print(f"{key}, {hidden} hidden units: in the fit, and outside it:", *scores, flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
