"""Servers that start through a link to a release, as the unit has systemd start them."""

import json

from testbed import PATIENCE_S, Testbed

SUPERVISOR = ("sh", "-c", 'while "$@"; [ $? = 75 ]; do :; done', "sh")


class Servers(Testbed):
    """Each has one node. A gateway of each release takes the ports after theirs."""

    def __init__(self, options):
        options.evbuf = options.new / "bin/evbuf"
        super().__init__(options)
        del self.environment["EVBUF_JAVA_OPTS"]
        self.environment["PYTHONPATH"] = str(options.old / "clients/python/src")
        self.workload = json.loads(options.workload.read_text())
        self.ports = {"old": options.port + options.nodes, "new": options.port + options.nodes + 1}
        self._link = self.folder / "installed"

    def launcher(self, release):
        return getattr(self.options, release) / "bin/evbuf"

    def start(self):
        (self.folder / "programs").mkdir()
        self.call("credentials", "--out", self.credentials, evbuf=self.launcher("old"))
        self._link.symlink_to(self.options.old)
        self.nodes = [self._node(i) for i in range(self.options.nodes)]
        init = ("cluster", "init", "--nodes", self.options.nodes, "--wait", f"{PATIENCE_S}s")
        self.call(*init, evbuf=self.launcher("old"))
        for release, port in self.ports.items():
            command = [self.launcher(release), "gateway", "--port", port]
            self.spawn(f"{release}-gateway", "operator", command)
        self.await_health()

    def upgrade(self, release):
        """By that release's own command. Returns the nodes that were restarted."""
        moved = self.folder / "link"
        moved.symlink_to(release)
        moved.replace(self._link)
        upgrade = ("cluster", "upgrade", "--json", "--wait", f"{PATIENCE_S}s")
        return json.loads(self.call(*upgrade, evbuf=release / "bin/evbuf"))["restarted"]

    def _node(self, i):
        capacity_mib = round(self.workload["cluster"]["capacity_mb"] * self.options.scale)
        place = ["--zone", f"z{i}", "--listen", f"127.0.0.1:{self.options.port + i}"]
        data = ["--dir", self.folder / f"node{i}", "--nodes", 1, "--capacity", f"{capacity_mib}M"]
        server = [self._link / "bin/evbuf", "server", "--seeds", self.seeds, *place, *data]
        return self.spawn(f"node{i}", "node", [*SUPERVISOR, *server])
