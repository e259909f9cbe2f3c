"""The processes: nodes, gateways and an archiver with TLS, and the libraries' programs."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
CHECKOUT = HERE.parent.parent
BUILT = CHECKOUT / "target/libraries"
LANGUAGES = {"cpp": [BUILT / "program"], "python": [sys.executable, "-B", HERE / "program.py"]}
CAPACITY_MIB = 256
PATIENCE_S = 120


def build(release=CHECKOUT):
    """With the C++ library of that checkout or unpacked release."""
    settings = ["-S", HERE, "-B", BUILT, "-DCMAKE_BUILD_TYPE=Release", f"-DRELEASE={release}"]
    subprocess.check_output(["cmake", *settings])
    subprocess.check_output(["cmake", "--build", BUILT, "--parallel", "8"])


def until(what, attempt):
    deadline = time.monotonic() + PATIENCE_S
    while not (result := attempt()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"PROGRESS: waited {PATIENCE_S} s for {what}")
        time.sleep(0.1)
    return result


class Process:
    """One that can be started again. Each life has its own output file."""

    def __init__(self, folder, name, command, environment, piped=False):
        self.folder, self.name, self.command = folder, name, command
        self.environment, self.piped = environment, piped
        self.lives = 0
        self.start()

    def start(self):
        self.lives += 1
        output, errors = f"{self.name}.{self.lives}.out", f"{self.name}.log"
        with (self.folder / output).open("w") as out, (self.folder / errors).open("a") as log:
            self.child = subprocess.Popen(
                [str(word) for word in self.command],
                env=self.environment,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE if self.piped else out,
                stderr=log,
                text=True,
                process_group=0,
            )

    def tell(self, *words):
        os.write(self.child.stdin.fileno(), (" ".join(map(str, words)) + "\n").encode())

    def send(self, number):
        if self.child.poll() is not None:
            raise ChildProcessError(f"{self.name} ended by itself, with {self.child.returncode}")
        os.killpg(self.child.pid, number)

    def kill(self):
        self.send(signal.SIGKILL)
        self.child.wait()

    def finish(self):
        self.child.stdin.close()
        if self.child.wait(PATIENCE_S):
            raise ChildProcessError(f"{self.name} ended with {self.child.returncode}")


class Testbed(contextlib.ExitStack):
    """Nodes take the first ports, and a gateway for each of three roles the next."""

    def __init__(self, options):
        super().__init__()
        self.options, self.folder = options, options.folder
        self.credentials = self.folder / "credentials"
        self.seeds = ",".join(f"127.0.0.1:{options.port + i}" for i in range(options.nodes))
        self.environment = os.environ | {
            "EVBUF_CONNECT": self.seeds,
            "EVBUF_CA_FILE": str(self.credentials / "ca.pem"),
            "EVBUF_JAVA_OPTS": "-XX:TieredStopAtLevel=1",
            "PYTHONPATH": str(CHECKOUT / "clients/python/src"),
            "XDG_STATE_HOME": str(self.folder),
        }
        roles = ("readout", "worker", "operator", "archiver")
        self.ports = {role: port for port, role in enumerate(roles, options.port + options.nodes)}

    def start(self):
        (self.folder / "programs").mkdir(parents=True)
        self.call("credentials", "--out", self.credentials)
        self.nodes = [self._node(i) for i in range(self.options.nodes)]
        shape = ["--replicas", self.options.replicas, "--groups-per-node", 2]
        self.call("cluster", "init", *shape, "--wait", f"{PATIENCE_S}s")
        self.gateways = {role: self._gateway(role) for role in self.ports}
        far = self.folder / "shipped"
        ship = f"install -D {{file}} {far}/{{name}}.part && mv {far}/{{name}}.part {far}/{{name}}"
        files = ["--out", self.folder / "spool", "--file-time", "1s", "--ship", ship]
        self.call("mark-volume", "--trial", self.folder / "spool")
        self.archiver = self._service("archiver", "archiver", "archive", "--run", 1, *files)
        self.await_health()

    def call(self, *words, evbuf=None, check=True):
        """Returns what it prints."""
        command = [str(word) for word in (evbuf or self.options.evbuf, *words)]
        with (self.folder / "commands.log").open("a") as log:
            pipes = {"stdout": subprocess.PIPE, "stderr": log, "text": True}
            done = subprocess.run(command, env=self._as("operator"), check=check, **pipes)
            log.write(done.stdout)
        return done.stdout

    def await_health(self):
        self.call("cluster", "wait", "--wait", f"{PATIENCE_S}s")
        until("the gateways", lambda: all(map(_listens, self.ports.values())))

    def program(self, language, role, *words, name="", piped=False, gateway=None):
        """Batch workers take the Unix socket, and the others TCP."""
        address = f"localhost:{self.ports[gateway or role]}"
        if words[0] == "batches":
            address = str(self.folder / f"{role}.socket")
        name = "-".join(map(str, (language, *words))) + name
        environment = self._as(role) | {"EVBUF_GATEWAY": address, "EVBUF_NAME": name}
        command = [*LANGUAGES[language], *words]
        return self._own(Process(self.folder / "programs", name, command, environment, piped))

    def _node(self, i):
        place = ["--zone", f"z{i}", "--listen", f"127.0.0.1:{self.options.port + i}"]
        data = ["--dir", self.folder / f"node{i}", "--capacity", f"{CAPACITY_MIB}M"]
        return self._service(f"node{i}", "node", "node", "--seeds", self.seeds, *place, *data)

    def _gateway(self, role):
        addresses = ["--port", self.ports[role], "--socket", self.folder / f"{role}.socket"]
        return self._service(f"{role}-gateway", role, "gateway", *addresses)

    def _service(self, name, role, *words):
        return self.spawn(name, role, [self.options.evbuf, *words])

    def spawn(self, name, role, command):
        return self._own(Process(self.folder, name, command, self._as(role)))

    def _own(self, process):
        self.callback(lambda: process.child.poll() is None and process.kill())
        return process

    def _as(self, role):
        return self.environment | {
            "EVBUF_CREDENTIALS": str(self.credentials / f"{role}.credentials"),
            "EVBUF_PASSWORD_FILE": str(self.credentials / f"{role}.password"),
        }


def _listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0
