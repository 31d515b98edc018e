"""A TCP proxy on loopback that flips bits. programs/redirect_connections.c directs connections to it.

It is a process of its own, because a thread of the test stops while the test blocks in some calls on a mount.
"""

import asyncio
import contextlib
import multiprocessing
import random
import socket
import struct

MARKER = b"value=1000"


class CorruptingProxy:
    def __init__(self, changed_marker=b"value=9000"):
        self._changed_marker = changed_marker
        # The next chunks that contain MARKER get `changed_marker` in its place, until this is 0.
        self.marker_flip_count = multiprocessing.Value("i", 0)
        # Applies to each chunk that the proxy reads.
        self.flip_probability = multiprocessing.Value("d", 0)
        self._generator = random.Random(1)
        with socket.create_server(("127.0.0.1", 0), backlog=1024) as listener:
            self.port = listener.getsockname()[1]
            self._process = multiprocessing.Process(target=lambda: asyncio.run(self._serve(listener)))
            self._process.start()

    def close(self):
        self._process.kill()
        self._process.join()

    async def _serve(self, listener):
        server = await asyncio.start_server(self._forward_connection, sock=listener, backlog=1024)
        await server.serve_forever()

    async def _forward_connection(self, client_reader, client_writer):
        with contextlib.closing(client_writer), contextlib.suppress(OSError, EOFError):
            port, host = struct.unpack("!H4s", await client_reader.readexactly(6))
            assert host[0] == 127
            server_reader, server_writer = await asyncio.open_connection(socket.inet_ntoa(host), port)
            await asyncio.gather(self._forward_bytes(client_reader, server_writer),
                                 self._forward_bytes(server_reader, client_writer))

    async def _forward_bytes(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while chunk := bytearray(await reader.read(1 << 20)):
                if self.marker_flip_count.value > 0 and MARKER in chunk:
                    self.marker_flip_count.value -= 1
                    chunk = chunk.replace(MARKER, self._changed_marker, 1)
                elif self._generator.random() < self.flip_probability.value:
                    chunk[self._generator.randrange(len(chunk))] ^= 1 << self._generator.randrange(8)
                writer.write(chunk)
                await writer.drain()
