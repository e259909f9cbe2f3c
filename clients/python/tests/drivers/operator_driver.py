"""Changes a run's quarantine-after. Arguments: the run and the claims."""

import sys

import evbuf

run, claims = map(int, sys.argv[1:])
with evbuf.Client.from_environment() as client:
    client.change_run(run, quarantine_after=claims)
