"""`reload-certificates` accepts a `member.pem` that has the member's name, but is only for clients. A router that restarts then reaches no node.

With CONTROL=1 the certificate is for servers too. It needs `openssl`.

Promise broken: P139, that bad files leave the old certificates in use.

Cause: `Loaded::read`, in crates/server/src/net/tls.rs, checks its certificate as a caller's and for its name, but not as a server's."""
import os
import signal
import subprocess
from pathlib import Path

from _cluster import ClusterError, poll, run
from _logins import GuardedCluster, attempt
from _roles import IS_CONTROL

USES = "clientAuth,serverAuth" if IS_CONTROL else "clientAuth"


def openssl(*arguments):
    return subprocess.run(["openssl", *arguments], capture_output=True, text=True, check=True).stdout


def finding():
    with GuardedCluster(cache_mib=64) as cluster:
        cluster.root.freight.pallets.insert_one({"_id": 1})
        secrets = Path(cluster.dir, "secrets")
        for node in cluster.nodes("g0"):
            file = secrets / node["name"] / "member.pem"
            names = openssl("x509", "-in", file, "-noout", "-ext", "subjectAltName").splitlines()[1].replace("IP Address", "IP").strip()
            key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", "-"]
            extensions = [f"-addext={it}" for it in (f"subjectAltName={names}", f"extendedKeyUsage={USES}", "basicConstraints=CA:FALSE")]
            file.write_text(openssl("req", "-x509", "-subj", "/CN=member", "-CA", secrets / "ca.pem", "-CAkey", secrets / "ca.key", *key, *extensions))
        try:
            outcome = f"exited 0 with {cluster.cli('reload-certificates').count('reloaded')} reloaded"
        except ClusterError:
            outcome = "failed"
        os.kill(cluster.pids()["router-1"], signal.SIGKILL)
        poll(lambda: "router-1" not in cluster.pids(), 5)
        cluster.cli("start", "router-1")
        pallets = cluster.login("admin", router=1, seconds=3).freight.pallets
        is_served = poll(lambda: attempt(pallets.find_one) == {"_id": 1}, 15)
        return not is_served, f"the reload {outcome}, and a restarted router {'reads' if is_served else 'cannot read'} from g0"


run(finding)
