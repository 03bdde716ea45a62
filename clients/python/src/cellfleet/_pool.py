import http.client
import ssl

import urllib3
from urllib3.connection import HTTPConnection, HTTPSConnection

MAX_IDLE_CONNECTIONS = 256
MAX_INTERIM_RESPONSES = 100


class FinalResponse(http.client.HTTPResponse):
    """Skips every interim response, such as a proxy's 103.

    The base class skips only status 100. It would leave the final response on the connection, for the next request.
    """

    def begin(self) -> None:
        for _ in range(MAX_INTERIM_RESPONSES):
            super().begin()
            if self.status >= 200:
                return
            if self.status == 101:
                break
            # The base class reads a response only while it has no headers.
            self.headers = None  # type: ignore[assignment]
        raise http.client.HTTPException(f"Expected a final response, got status={self.status}")


class PlainConnection(HTTPConnection):
    response_class = FinalResponse


class TlsConnection(HTTPSConnection):
    response_class = FinalResponse


def create_pool(url: str, timeout_seconds: float, ssl_context: ssl.SSLContext | None) -> urllib3.HTTPConnectionPool:
    pool = urllib3.PoolManager(
        maxsize=MAX_IDLE_CONNECTIONS,
        retries=False,
        ssl_context=ssl_context,
        timeout=urllib3.Timeout(total=timeout_seconds),
    ).connection_from_url(url)
    pool.ConnectionCls = TlsConnection if pool.scheme == "https" else PlainConnection
    return pool
