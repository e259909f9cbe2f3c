"""A filter that asks for each event, as a framework's input module does, until its run has ended.

It looks at subdetector 0, and reads the rest only for the one event in 100 that it keeps.
"""

import argparse

import evbuf


def decide(client: evbuf.Client, claim: evbuf.Claim) -> evbuf.Action:
    if claim.event % 100 != 0:
        return evbuf.Action.delete(claim)
    size = sum(len(data) for data in client.read(claim).values())
    return evbuf.Action.keep(claim, "physics", str(size).encode())


def passes(error: ConnectionError | evbuf.RefusedError) -> bool:
    return isinstance(error, (ConnectionError, evbuf.StaleTokenError)) or error.answer.retryable


def main(run: int) -> None:
    finished = 0

    def count(verdict: evbuf.Action, outcome: evbuf.Outcome) -> None:
        nonlocal finished
        finished += outcome.ok

    with (
        evbuf.Client.from_environment() as client,
        client.source(32, run=run, subdetectors=[0], on_outcome=count) as source,
    ):
        while True:
            claim = source.next(wait_ms=500)
            # A source outlasts a failover or a gateway's restart by itself, but a call doesn't.
            try:
                if claim is not None:
                    source.done(decide(client, claim))
                elif client.has_ended(run):
                    break
            except (ConnectionError, evbuf.RefusedError) as error:
                if not passes(error):
                    raise
                if claim is not None:
                    source.done(evbuf.Action.give_back(claim))
    print(f"finished {finished} events")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=int)
    main(**vars(parser.parse_args()))
