import pytest

from tests.node.changing import ChangingTier


@pytest.fixture
def make_tier(tmp_path):
    tiers = []

    def make(**options):
        tiers.append(tier := ChangingTier(tmp_path, **options))
        tier.start()
        tier.start_gateways(tier.files)
        tier.ready()
        return tier

    yield make
    for tier in tiers:
        tier.close()
