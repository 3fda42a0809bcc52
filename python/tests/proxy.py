import asyncio
import contextlib
import threading


class Proxy:
    """Stands between clients and a node, to end TLS, lose or split replies, and cut connections."""

    def __init__(self, *nodes, tls=None):
        """With several nodes it is a load balancer, which takes them in turn."""
        self.lose_replies = False
        #: Replies are lost from when a client has sent these bytes.
        self.lose_replies_from = None
        self.piece_bytes = 1 << 16
        self.sent = bytearray()
        self.connections = 0
        self.nodes = nodes
        self._writers = []
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()
        self._server = self._run(asyncio.start_server(self._serve, "127.0.0.1", 0, ssl=tls))
        self.address = f"127.0.0.1:{self._server.sockets[0].getsockname()[1]}"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._loop.call_soon_threadsafe(self._server.close)
        self.cut()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def cut(self):
        async def abort_all():
            while self._writers:
                with contextlib.suppress(AttributeError):  # Python 3.11 raises it for a closed TLS transport.
                    self._writers.pop().transport.abort()
            self.lose_replies, self.lose_replies_from = False, None
            await asyncio.sleep(0.01)

        self._run(abort_all())

    def inject(self, frame):
        """Sends a frame to the newest client as if the node had."""
        self._loop.call_soon_threadsafe(self._writers[-1].write, frame)

    def _run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _serve(self, from_client, to_client):
        self.connections += 1
        from_node, to_node = await asyncio.open_connection(*self.nodes[self.connections % len(self.nodes)].split(":"))
        self._writers += to_node, to_client
        await asyncio.gather(self._pump(from_client, to_node, False), self._pump(from_node, to_client, True))

    async def _pump(self, reader, writer, replies):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(self.piece_bytes):
                if not replies:
                    self.sent += data
                    if self.lose_replies_from is not None and self.lose_replies_from in data:
                        self.lose_replies = True
                if not (replies and self.lose_replies):
                    writer.write(data)
                    await writer.drain()
                    await asyncio.sleep(0.001 if self.piece_bytes < 10 else 0)
