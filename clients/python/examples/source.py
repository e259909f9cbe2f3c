"""A filter that asks for each event, as a framework's input module does, until its run has ended.

It looks at subdetector 0, and reads the rest only for the one event in 100 that it keeps.
"""

import argparse

import evbuf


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
            if claim is None:
                if client.has_ended(run):
                    break
            elif claim.event % 100 == 0:
                size = sum(len(data) for data in client.read(claim).values())
                source.done(evbuf.Action.keep(claim, "physics", str(size).encode()))
            else:
                source.done(evbuf.Action.delete(claim))
    print(f"finished {finished} events")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=int)
    main(**vars(parser.parse_args()))
