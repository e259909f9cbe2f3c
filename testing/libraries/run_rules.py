"""The promises about many events. Each rule yields a promise's name and what broke it."""

from collections import Counter, defaultdict

from event_rules import ORDERS, EventRules
from record import BLOCK_SIZE, FIRST_EVENTS, SHARE_PERCENT, SUBDETECTORS, Event, pairs


def violations(record, room_bytes):
    """`room_bytes` is the cluster's greatest capacity, counting each fragment once."""
    for call in record.calls:
        if call.answer != "OK" and (call.command, call.run, call.answer) != ("put", 3, "FULL"):
            yield "PROGRESS", str(call)
    yield from _share(record, room_bytes)
    yield from _head_start(record)
    yield from manifests(record)
    for run in FIRST_EVENTS:
        yield from of_run(record, run)


def of_run(record, run):
    events = {number: event for (of, number), event in record.events.items() if of == run}
    orders = {command: record.done(command, run) for command in ORDERS}
    orders["ended"] = [call for call in orders["ended"] if call.reply == ["1"]]
    for number, event in events.items():
        for promise, what in EventRules(number, event, orders, record.outages).check():
            yield promise, f"run {run}, event {number}: {what}\n    {event}"
    for scan in record.done("scan", run):
        yield from _scan(scan, events, orders)
    ledgers = defaultdict(list)
    for call in record.done("block", run):
        ledgers[call.first].append(call)
    for block, calls in ledgers.items():
        yield from _block(block, calls, events, orders)


def _scan(scan, events, orders):
    found = [tuple(map(int, word.split(":"))) for word in scan.reply]
    if found != sorted(set(found)) or any(not scan.first <= e <= scan.last for e, _, _ in found):
        yield "READ", f"out of order: {scan}"
    for number in range(scan.first, scan.last + 1):
        event = events.get(number, Event())
        sizes = {subdetector: size for e, subdetector, size in found if e == number}
        spanned = any(s.first <= number <= s.last and s.sent < scan.time for s in orders["span"])
        verdicts = [(token, v.kind) for token, v in event.verdicts.items() if v.time < scan.time]
        may_be_gone = spanned or any(kind in ("delete", "keep") for _, kind in verdicts)
        is_gone = not spanned and any(
            kind == "delete" and answer.name == "OK" and answer.time < scan.sent
            for token, kind in verdicts
            for answer in event.outcomes[token]
        )
        least = {} if may_be_gone else event.saved(scan.sent)
        if not least.items() <= sizes.items() <= event.saved().items():
            yield "READ", f"a scan at {scan.sent} found {sizes} of {number}\n    {event}"
        if is_gone and sizes:
            yield "FINAL", f"a scan at {scan.sent} found the deleted {number}\n    {event}"


def _numbers(text):
    spans = (list(map(int, span.split("-"))) for span in text.split(",") if span)
    return {number for span in spans for number in range(span[0], span[-1] + 1)}


def _streams_of(event):
    last = event.claims[-1] if event.claims else None
    if last and last.stage == "archive":
        return last.streams or {"_default"}
    return {row.stream for row in event.rows}


def _block(block, calls, events, orders):
    numbers = set(range(block * BLOCK_SIZE, (block + 1) * BLOCK_SIZE))
    begun = {n: events[n] for n in numbers if n in events and events[n].saved()}
    incomplete = {n for n, event in begun.items() if event.saved().keys() != SUBDETECTORS}
    archived = [streams for streams in map(_streams_of, begun.values()) if streams]
    streams = Counter(stream for each in archived for stream in each)
    for call in calls:
        state, missing, lacking, counted, *counts = call.reply
        total, unfiltered, kept, _, left, _ = counts = list(map(int, counts))
        if total != sum(counts[1:]):
            yield "LEDGER", f"it doesn't add up: {call}"
        if state == "open":
            if any(c.first >= block and c.time < call.sent for c in orders["close_block"]):
                yield "BLOCK", f"open after its close: {call}"
            continue
        wanted = (len(begun), numbers - begun.keys(), incomplete)
        if (total, _numbers(missing), _numbers(lacking)) != wanted:
            yield "BLOCK", f"{call} should have begun, missing and incomplete {wanted}"
        found = (unfiltered + kept, left, {name: int(count) for name, count in pairs(counted)})
        if state == "final" and found != (0, len(archived), streams):
            yield "BLOCK", f"{call} should have {len(archived)} archived, in {streams}"
        if state == "final" and any(c.sent > call.time and c.reply != call.reply for c in calls):
            yield "BLOCK", f"a final ledger changed after {call}"
    if calls[-1].reply[0] != "final":
        yield "BLOCK", f"not final after the run's end: {calls[-1]}"


def manifests(record):
    shipped = {number // BLOCK_SIZE for (_, number), event in record.events.items() if event.rows}
    for block in shipped - {block for block, manifest in record.manifests if manifest["complete"]}:
        yield "BLOCK", f"block {block} has no complete manifest"
    for block, manifest in record.manifests:
        for file in manifest["files"]:
            if record.hashes.get(file["path"]) != file["sha256"]:
                yield "BLOCK", f"the manifest of block {block} is wrong about {file['path']}"


def _share(record, room_bytes):
    puts = record.done("put", 3)
    taken = sum(put.last * len(SUBDETECTORS) for put in puts) / room_bytes * 100
    if not SHARE_PERCENT / 4 < taken < SHARE_PERCENT * 2:
        yield "SHARE", f"a share of {SHARE_PERCENT}% took {taken:.1f}%"
    for busy in record.done("busy", 3):
        if busy.reply != ["SHARE"]:
            yield "SHARE", f"the signal of a full share is {busy.reply}"
    saved = {f"{put.first}:{s}:{put.last}" for put in puts for s in SUBDETECTORS}
    for scan in record.done("scan", 3):
        if lost := saved - set(scan.reply):
            yield "DURABLE", f"the held run lost {lost}"


def _head_start(record):
    """A token's low 16 bits tell its group."""
    claims = [tuple(map(int, w.split(":"))) for call in record.done("claim", 4) for w in call.reply]
    if len(claims) != len(record.done("put", 4) + record.done("put", 5)):
        yield "PROGRESS", f"runs 4 and 5 gave {len(claims)} events"
    for group in {token & 0xFFFF for _, token in claims}:
        runs = [run for run, token in sorted(claims, key=lambda c: c[1]) if token & 0xFFFF == group]
        if runs != sorted(runs, reverse=True):
            yield "HEAD_START", f"a group gave out the runs {runs}"
