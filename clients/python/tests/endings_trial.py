"""Counts what a cluster saves after odd endings, and times a writer. Needs EVBUF_GATEWAY.

endings_trial.py FIRST_RUN [speed], with the library to try in PYTHONPATH.
"""

import subprocess
import sys
import time
from pathlib import Path

from test_unclosed import CHILD

from evbuf import Client

PUTS = 3000
PROGRAM = f"""
def burst():
    writer = new_writer()
    for event in range({PUTS}):
        writer.put(event, 0, bytes([event % 256]) * 2048)
def kill_all():
    for child in open(f"/proc/self/task/{{os.getpid()}}/children").read().split():
        os.kill(int(child), signal.SIGKILL)
    os.kill(os.getpid(), signal.SIGKILL)
"""
ENDINGS = {
    "return": "burst()",
    "handler passes on": "signal.signal(SIGTERM, pass_on); burst(); terminate()",
    "faulthandler": "faulthandler.register(SIGTERM, all_threads=False, chain=True); burst(); "
    "terminate()",
    "default restored": "burst(); signal.signal(SIGTERM, signal.SIG_DFL); terminate()",
    "os._exit": "burst(); terminate(); os._exit(0)",
    "other threads": "ThreadPoolExecutor().submit(burst).result(); terminate()",
    "native handler": "open_driver(); burst(); terminate()",
    "SIGKILL": "burst(); os.kill(os.getpid(), signal.SIGKILL)",
    "SIGKILL for all": "burst(); kill_all()",
    "healthy, waits for its children": "burst(); signal.alarm(3)\n"
    "try: os.wait()\nexcept ChildProcessError: print('no child is left', flush=True)",
}


def count_saved(client: Client, first_run: int) -> None:
    for run, (name, ending) in enumerate(ENDINGS.items(), first_run):
        client.open_run(run, 1)
        command = [sys.executable, "-c", CHILD, str(run), "1", PROGRAM + ending]
        ended = subprocess.run(command, capture_output=True, text=True, timeout=120, check=True)
        time.sleep(1)
        saved = sum(
            each.data == bytes([each.event % 256]) * 2048 for each in client.scan(run, 0, PUTS)
        )
        print(f"{name}: {saved} of {PUTS}", ended.stdout.strip())
        client.close_run(run)
        client.discard_run(run)


def time_writer(client: Client, run: int) -> None:
    client.open_run(run, 1)
    data, count = bytes(2048), 40_000
    with client.writer(run) as writer:
        time.sleep(2)
        began_s = time.process_time()
        for event in range(count):
            writer.put(event, 0, data)
        writer.flush()
        print(f"{(time.process_time() - began_s) / count * 1e6:.1f} us of CPU for each put")
        own = Path("/proc/thread-self/children").read_text().split()
        for process in ("self", *own):
            status = Path(f"/proc/{process}/status").read_text().splitlines()
            print(process, *(" ".join(each.split()) for each in status if each.startswith("Rss")))
    client.close_run(run)
    client.discard_run(run)


if __name__ == "__main__":
    with Client.from_environment() as connected:
        (time_writer if sys.argv[2:] else count_saved)(connected, int(sys.argv[1]))
