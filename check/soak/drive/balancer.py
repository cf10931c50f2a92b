"""A load balancer on loopback. Its arguments are its own port, and then those of the fronts.

It takes in turn those that passed their last health check. It runs as a process of its own, so
that a busy recorder delays no device.
"""

import asyncio
import itertools
import sys
from asyncio import StreamReader, StreamWriter
from contextlib import closing, suppress

HOST = "127.0.0.1"
CHECK_S = 2


async def is_ready(port: int) -> bool:
    with suppress(OSError):
        async with asyncio.timeout(CHECK_S):
            reader, writer = await asyncio.open_connection(HOST, port)
            with closing(writer):
                writer.write(b"GET /health/ready HTTP/1.1\r\nHost: front\r\n\r\n")
                return b" 200 " in await reader.readline()
    return False


async def copy(source: StreamReader, sink: StreamWriter) -> None:
    with closing(sink), suppress(OSError):
        while data := await source.read(1 << 16):
            sink.write(data)
            await sink.drain()


async def balance(own: int, fronts: list[int]) -> None:
    ready, turns = list(fronts), itertools.count()

    async def serve(reader: StreamReader, writer: StreamWriter) -> None:
        ports = ready or fronts
        first = next(turns) % len(ports)
        with closing(writer):
            for port in ports[first:] + ports[:first]:
                with suppress(OSError):
                    back, forth = await asyncio.open_connection(HOST, port)
                    await asyncio.gather(copy(reader, forth), copy(back, writer))
                    return

    async with await asyncio.start_server(serve, HOST, own):
        print("ready", flush=True)
        while True:
            passed = await asyncio.gather(*map(is_ready, fronts))
            ready = list(itertools.compress(fronts, passed))
            await asyncio.sleep(CHECK_S)


if __name__ == "__main__":
    asyncio.run(balance(int(sys.argv[1]), [int(port) for port in sys.argv[2:]]))
