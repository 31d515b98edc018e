"""Usage: name_server.py ADDRESS SILENT_ADDRESS. A mock name server for a test's network namespace.

On ADDRESS, it answers an A query for hostN.test with 192.168.213.N, and other queries with no record.
On SILENT_ADDRESS, it receives queries and never answers.
"""

import re
import socket
import struct
import sys

HEADER_SIZE = 12


def make_reply(query):
    question = query[HEADER_SIZE:query.index(b"\0", HEADER_SIZE) + 5]
    match = re.fullmatch(rb"(?s).host(\d+)\x04test\0\0\x01\0\x01", question)
    record = struct.pack(">HHHIH4B", 0xC00C, 1, 1, 0, 4, 192, 168, 213, int(match[1])) if match else b""
    return query[:2] + struct.pack(">5H", 0x8180, 1, int(bool(record)), 0, 0) + question + record


def serve_queries():
    server, silent_server = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    server.bind((sys.argv[1], 53))
    silent_server.bind((sys.argv[2], 53))
    print("ready", flush=True)
    while True:
        query, client = server.recvfrom(512)
        server.sendto(make_reply(query), client)


if __name__ == "__main__":
    serve_queries()
