"""Hundreds of costly updates reach an idle cluster at once. The gate closes only when replies tell of a queue, so all of them are let in.

Another address's cheap write to that group then waits behind them in the primary, for as long as their work takes.
"""

from _cluster import run
from _costly import cheap_writes_wait

run(lambda: cheap_writes_wait(from_s=0.5, until_s=3))
