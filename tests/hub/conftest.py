import pytest

from tests.hub import world


@pytest.fixture(autouse=True)
def _end_worlds(caplog):
    """A hub logs an exception and goes on, so a test that means to cause one must clear `caplog`."""
    yield
    has_run = bool(world.RUNNING)
    while world.RUNNING:
        world.RUNNING.pop().close()
    raised = [each.exc_info[1] for each in caplog.get_records("call") if each.exc_info]
    if has_run and raised:
        raise raised[0]
