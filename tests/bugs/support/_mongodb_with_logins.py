"""A throwaway MongoDB that stands alone, and demands a login."""
import contextlib
import os
import subprocess
import tempfile

import pymongo


@contextlib.contextmanager
def mongodb_with_logins(roles):
    """Gives the connection string of a user with these roles, and a client that may do anything. It is on WAYBILL_PORT + 8."""
    port = int(os.environ.get("WAYBILL_PORT", 28600)) + 8
    flags = f"--auth --port {port} --bind_ip 127.0.0.1 --nounixsocket --wiredTigerCacheSizeGB 0.25".split()
    with tempfile.TemporaryDirectory(prefix="finding-") as folder:
        server = subprocess.Popen([os.path.join(os.environ["MONGODB_BIN"], "mongod"), "--dbpath", folder, *flags], stdout=subprocess.DEVNULL)
        try:
            pymongo.MongoClient("127.0.0.1", port).admin.command("createUser", "root", pwd="secret", roles=["root"])
            root = pymongo.MongoClient("127.0.0.1", port, username="root", password="secret")
            root.admin.command("createUser", "mover", pwd="secret", roles=roles)
            yield f"mongodb://mover:secret@127.0.0.1:{port}/?authSource=admin", root
        finally:
            server.kill()
            server.wait()
