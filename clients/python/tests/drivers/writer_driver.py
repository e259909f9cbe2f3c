"""Drives a writer for WriterScenariosTest, which describes its commands."""

import sys

from driver import commands, say

import evbuf


def report(fragment: evbuf.Fragment, outcome: evbuf.Outcome) -> None:
    say("outcome", fragment.event, outcome.answer.name)


with evbuf.Client.from_environment().writer(int(sys.argv[1]), on_outcome=report) as writer:
    for words in commands():
        writer.put(int(words[1]), 0, bytes(int(words[2])))
