"""What goes wrong. Each public method is a fault, and returns with everything started again."""

import re
import shutil
import signal
import time
from pathlib import Path

from record import LEASE_S, Outage


class Faults:
    def __init__(self, testbed, workers, random, outages):
        self._testbed, self._workers = testbed, workers
        self._random, self._outages = random, outages

    def kill_minority(self):
        self._restart(self._minority())

    def kill_majority(self):
        """Of some groups, and for long enough that stand-ins take their new events."""
        victims = self._random.sample(self._testbed.nodes, self._testbed.options.replicas // 2 + 1)
        self._restart(victims, lambda: time.sleep(8))

    def kill_nodes(self):
        self._restart(self._testbed.nodes)

    def kill_gateways(self):
        self._restart([*self._testbed.gateways.values()])

    def kill_workers(self):
        self._restart([self._testbed.archiver, *self._random.sample(self._workers, 5)])

    def reboot_everything(self):
        """Only readouts and operators live on. The nodes lose their markers in shared memory."""
        bed = self._testbed
        maps = "".join(Path(f"/proc/{node.child.pid}/maps").read_text() for node in bed.nodes)

        def drop_markers():
            for marker in set(re.findall(r"/dev/shm/evbuf-\d+/\w+$", maps, re.MULTILINE)):
                Path(marker).unlink(missing_ok=True)

        victims = [*bed.nodes, *bed.gateways.values(), bed.archiver, *self._workers]
        self._restart(victims, drop_markers)

    def resize_killed_nodes(self):
        def resize():
            for node in self._random.sample(self._testbed.nodes, 2):
                node.command[-1] = f"{int(node.command[-1].rstrip('M')) + 32}M"
                self._testbed.call("node", "resize", node.folder / node.name, *node.command[-2:])

        self._restart(self._testbed.nodes, resize)

    def wipe_node(self):
        node = self._random.choice(self._testbed.nodes)
        self._restart([node], lambda: shutil.rmtree(node.folder / node.name))

    def pause_minority(self):
        self._pause(self._minority())

    def pause_gateways(self):
        self._pause([*self._testbed.gateways.values()])

    def pause_workers(self):
        self._pause([self._testbed.archiver, *self._random.sample(self._workers, 8)])

    def _minority(self):
        return self._random.sample(self._testbed.nodes, self._testbed.options.replicas // 2)

    def _restart(self, victims, meanwhile=lambda: None):
        began = time.monotonic_ns()
        for each in victims:
            each.send(signal.SIGKILL)
        for each in victims:
            each.child.wait()
        meanwhile()
        time.sleep(self._random.uniform(0, 2))
        for each in victims:
            each.start()
        self._recover(victims, began)

    def _pause(self, victims):
        began = time.monotonic_ns()
        for each in victims:
            each.send(signal.SIGSTOP)
        time.sleep(self._random.uniform(1, 2) * LEASE_S)
        for each in victims:
            each.send(signal.SIGCONT)
        self._recover(victims, began)

    def _recover(self, victims, began):
        self._testbed.await_health()
        self._outages += [Outage(each.name, began, time.monotonic_ns()) for each in victims]


NAMES = [name for name in vars(Faults) if not name.startswith("_")]
