"""One client address keeps a group full of costly updates. Once its first rush is done they should wait at the gate, where another address's cheap writes pass them.

Requests that had been sent again gave the gate no readings, so it opened as soon as the primary's queue was a second long.
"""

from _cluster import run
from _costly import cheap_writes_wait

run(lambda: cheap_writes_wait(from_s=10, until_s=20))
