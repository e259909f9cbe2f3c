"""The Python side of tools/verdict-rates, or with the argument `bare` the gateway's alone."""

import os
import socket
import sys
import time

import evbuf
from evbuf._resp import encode

BARE = sys.argv[1:] == ["bare"]


def decide(passes, run, left, batch, result_bytes):
    result, took_s = b"x" * result_bytes, 0
    verdict, where = (evbuf.Action.pass_on, "") if passes else (evbuf.Action.keep, "calib")
    stage = "first" if passes else "second"
    while left:
        claims = client.claim(batch, run=run, stage=stage, subdetectors=[])
        left -= len(claims)
        start = time.monotonic()
        verdicts = [verdict(claim, where, result) for claim in claims]
        if BARE:
            took_s += exchange([each.words for each in verdicts])
        else:
            for outcome in client.act(verdicts):
                assert outcome.ok, (outcome, client.fill())
            took_s += time.monotonic() - start
    return took_s


def close(run):
    if BARE:
        return exchange([("EV.CLOSEBLOCK", run, 0)])
    start = time.monotonic()
    client.close_block(run, 0)
    return time.monotonic() - start


def exchange(commands):
    """Encoding comes before the clock starts, and nothing is parsed."""
    request, wanted = encode(commands), b"+OK\r\n" * len(commands)
    start = time.monotonic()
    bare.sendall(request)
    reply = bare.recv(len(wanted), socket.MSG_WAITALL)
    assert reply == wanted, set(reply.splitlines())
    return time.monotonic() - start


with evbuf.Client.from_environment() as client, socket.socket(socket.AF_UNIX) as bare:
    bare.connect(os.environ["EVBUF_GATEWAY"])
    for command, *words in map(str.split, sys.stdin):
        numbers = map(int, words)
        seconds = close(*numbers) if command == "close" else decide(command == "pass", *numbers)
        print(seconds, flush=True)
