"""The process behind a `workers.Worker`."""

import asyncio
import pickle
import socket
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

import vicinal.api.routes.history  # noqa: F401 - so that the first job need not wait for its code
from vicinal.api.query.catalog import Catalog
from vicinal.core.errors import VicinalError
from vicinal.core.process import start_logging
from vicinal.rpc.child import join_parent, run_child
from vicinal.rpc.connection import RpcConnection
from vicinal.site.site import Site


async def main(link: socket.socket, site_path: str, data_dir: str) -> None:
    """Jobs run on a thread, so that the parent's end is seen in the middle of a long one."""
    start_logging("heavy reads")
    catalog, thread = Catalog(Site.open(site_path, Path(data_dir)), Path(data_dir)), ThreadPoolExecutor(1)

    def work(pickled: bytes) -> bytes:
        try:
            catalog.site.extend(catalog.site.unread())
            job, args, kwargs = pickle.loads(pickled)
            return pickle.dumps(job(catalog, *args, **kwargs))
        except VicinalError as error:
            return pickle.dumps(error)
        except Exception:
            return pickle.dumps(RuntimeError(traceback.format_exc()))
        finally:
            for configuration in catalog.site.configurations:
                configuration.forget_city()  # It keeps only the layouts that it uses.

    async def answer(pickled: bytes) -> bytes:
        return await asyncio.get_running_loop().run_in_executor(thread, work, pickled)

    await join_parent(link, RpcConnection("the read process", msgspec.msgpack.Decoder(bytes), answer))


if __name__ == "__main__":
    run_child(main)
