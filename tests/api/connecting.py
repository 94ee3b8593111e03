"""Talks to the read port over a bare connection."""

import socket
from http.client import parse_headers


def connect(rig):
    connection = socket.create_connection(("127.0.0.1", rig.site.node("n1").port), 30)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def request(target, more=""):
    return f"GET {target} HTTP/1.1\r\nHost: n1\r\n{more}\r\n".encode()


def answer(file):
    status, headers = file.readline(), dict(parse_headers(file))
    assert headers.pop("Date")
    headers.pop("Server", None)
    return status, headers, file.read(int(headers["Content-Length"]))


def through_aiohttp(rig, target):
    with connect(rig) as connection, connection.makefile("rb") as file:
        connection.sendall(request(target, "Content-Length: 0\r\n"))
        return answer(file)
