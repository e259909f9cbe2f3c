"""A readout, worker or operator on the Python library. It prints the lines of record.py.

Usage: program.py readout | loop STAGE FIRST_RUN | batches STAGE FIRST_RUN | operator

program.cpp does the same with the C++ library.
"""

import os
import random
import sys
import time
from time import monotonic_ns as now

import evbuf
from evbuf import Action

LEASE_MS = 6_000
LAST_FILTERED_RUN = 2
STREAMS = ["", "mu", "calib", "tla", "calib,tla", "mu,tla"]

client = evbuf.Client.from_environment(timeout_s=120)


def log(*words):
    os.write(1, (" ".join(str(word) or "-" for word in words) + "\n").encode())


def listed(items):
    return ",".join(map(str, items))


def value(run, event, subdetector, size):
    unit = b"%d/%d/%d;" % (run, event, subdetector)
    return (unit * (size // len(unit) + 1))[:size]


def size_if_right(run, event, subdetector, data):
    return len(data) if data == value(run, event, subdetector, len(data)) else -1


def answer_of(error):
    return error.answer.name if isinstance(error, evbuf.RefusedError) else "UNKNOWN"


def readout():
    def writer_for(run):
        def on_outcome(fragment, outcome):
            log("saved", run, fragment.event, now(), fragment.subdetector, outcome.answer.name)

        return client.writer(run, on_outcome=on_outcome)

    writers = {run: writer_for(run) for run in range(1, LAST_FILTERED_RUN + 1)}
    for line in sys.stdin:
        run, event, subdetector, size = map(int, line.split())
        log("put", run, event, now(), subdetector, size)
        writers[run].put(event, subdetector, value(run, event, subdetector, size))
    for writer in writers.values():
        writer.close()


def decide(stage, sent, claim, fragments):
    key = (claim.run, claim.event)
    sizes = "?"
    if fragments is not None:
        sizes = listed(f"{s}:{size_if_right(*key, s, data)}" for s, data in fragments.items())
    grant = (claim.token, stage, claim.attempt, claim.incomplete or "")
    contents = (listed(claim.missing), listed(claim.freed), listed(claim.streams))
    log("claim", *key, now(), sent, *grant, *contents, claim.result.decode(), sizes)
    draw, where, result = random.randrange(100), "", f"{claim.token};" * random.randrange(4)
    if draw < 3:
        kind, action = "release", Action.release(claim)
    elif draw < 6:
        kind, action = "give_back", Action.give_back(claim)
    elif draw < 20 or stage == "archive":
        kind, action = "delete", Action.delete(claim)
    elif draw < 35 or stage == "c":
        where = random.choice(STREAMS)
        kind, action = "keep", Action.keep(claim, where.split(","), result.encode())
    else:
        where = "c" if draw < 45 else ""
        kind, action = "pass", Action.pass_on(claim, where, result.encode())
    log("verdict", *key, now(), claim.token, kind, where, result)
    return action


def log_outcome(action, answer):
    _, run, event, token, *_ = action.words
    log("outcome", run, event, now(), token, answer)


def queue(stage, first_run):
    which = {"kept": True} if stage == "archive" else {"stage": stage}
    return which | {"run": range(int(first_run), LAST_FILTERED_RUN + 1), "lease_ms": LEASE_MS}


def loop(stage, first_run):
    def handle(claim):
        action = decide(stage, 0, claim, claim.fragments)
        time.sleep(1.5 * LEASE_MS / 1000 if random.randrange(400) == 0 else 0.01)
        return action

    def on_outcome(action, outcome):
        log_outcome(action, outcome.answer.name)

    with client.work(handle, 8, on_outcome=on_outcome, **queue(stage, first_run)):
        sys.stdin.read()


def batches(stage, first_run):
    while True:
        sent, some = now(), [1, 3] if random.randrange(4) == 0 else None
        try:
            claims = client.claim(16, wait_ms=500, subdetectors=some, **queue(stage, first_run))
        except (evbuf.RefusedError, ConnectionError):
            claims = []
        actions = []
        for claim in claims:
            try:
                fragments = claim.fragments | (client.read(claim, [0, 2]) if some else {})
            except (evbuf.RefusedError, ConnectionError):
                fragments = None
            actions.append(decide(stage, sent, claim, fragments))
        time.sleep(0.03)
        settle(actions)
        if random.randrange(4) == 0:
            settle(actions)


def settle(actions):
    while actions:
        try:
            answers = [outcome.answer for outcome in client.act(actions)]
        except ConnectionError:
            answers = [evbuf.Answer.UNKNOWN] * len(actions)
        for action, answer in zip(actions, answers, strict=True):
            log_outcome(action, answer.name)
        actions = [each for each, answer in zip(actions, answers, strict=True) if answer.retryable]
        time.sleep(0.1 if actions else 0)


def obey(command, run, first, last, name):
    """Returns the words of the reply."""
    match command:
        case "open":
            client.open_run(
                run,
                4,
                stages=["a", "b", "c"],
                held=name,
                block_size=200,
                partial_streams=["calib=0", "tla=none", "burst=2-3"],
                claim_after_ms=300,
                quarantine_after=100,
                max_fill_percent=first,
                head_start_ms=last,
            )
        case "hold":
            client.hold_run(run, name)
        case "resume":
            client.resume_run(run, name)
        case "span":
            client.keep_span(run, first, last, name)
        case "close_block":
            client.close_block(run, first)
        case "close":
            client.close_run(run)
        case "put":
            for subdetector in range(4):
                client.put(run, first, subdetector, value(run, first, subdetector, last))
        case "take_back":
            return [int(client.take_back(run, first))]
        case "discard":
            return [client.discard_run(run)]
        case "ended":
            return [int(client.has_ended(run, kept=name == "archive"))]
        case "busy":
            return [client.busy(run).cause or ""]
        case "claim":
            claims = client.claim(4, wait_ms=1000, lease_ms=600_000, run=range(run, last + 1))
            return [f"{claim.run}:{claim.token}" for claim in claims]
        case "scan":
            found = client.scan(run, first, last)
            return [f"{e}:{s}:{size_if_right(run, e, s, data)}" for e, s, data in found]
        case "block":
            it = client.block_ledger(run, first)
            streams = listed(f"{stream}:{count}" for stream, count in sorted(it.streams.items()))
            counts = [it.begun, it.unfiltered, it.kept, it.deleted, it.archived, it.discarded]
            return [it.state, it.missing_events, it.incomplete_events, streams, *counts]
    return []


def operator():
    for command, *numbers, name in map(str.split, sys.stdin):
        try:
            log("OK", *obey(command, *map(int, numbers), name.strip("-")))
        except (evbuf.RefusedError, ConnectionError) as error:
            print(command, *numbers, error, file=sys.stderr)
            log(answer_of(error))


ROLES = {"readout": readout, "loop": loop, "batches": batches, "operator": operator}
ROLES[sys.argv[1]](*sys.argv[2:])
