# What is off by default

*2027-01-08 · operations · current*

**Problem.** A switch that is off either hides a gain or guards a danger, and a reader of the code should learn which. Of the nine such settings, two said so.

**The rule.** A default gives right answers on one machine, with nothing to prepare. Whatever only makes Waybill faster is on. Each of these has its reason beside it in the code:

| Switch | Gains | Is off because | Decided in |
|---|---|---|---|
| `auth` | Logins and roles | It needs a first password | [Logins](logins.md) |
| `tls`, `secrets_dir` | Private traffic; proof of membership | They need certificates, and cost 3 to 13% | [TLS](tls.md) |
| `claims_always` | A reused number is refused anywhere | It costs a round, and no driver reuses one | [Reservations](reservations.md), [anchors](anchors.md) |
| `replica_set` | Frameworks that insist on one | Their drivers then use one router | [Frameworks](capped-collections-and-frameworks.md) |
| `vmclock_device` | A node will not start without the device | Most machines have none | [The VM generation](vm-generation.md) |
| A preferred zone | Half a busy document's p99 | That zone's loss makes every group elect | [Preferring a zone](preferring-a-zone.md) |
| `allowTwins` | Restores into fewer groups | Applications expect a duplicate to fail | [Twins](twins.md) |
| `migrate --counts-only` | A shorter cut-over | It would miss a change that the stream never named | [Migrating](migrating-by-id.md) |
| `insecure_without_logins` | Giving logins up | One forgotten flag would open all the data | [Required logins](required-logins.md) |
| `insecure_listen_anywhere` | A trial across machines, with no certificates | Whoever reaches a port can read, write and vote. A warning alone would be missed, so the process refuses to start | Here |
| `test_commands` | Stopping a command between two steps, in the binary that is released | Fail points stall and fail other clients' commands | Here |
| `test_expiry_speedup` | Hours of clearing up in minutes | A late retry would find its receipt gone. It does nothing without `test_commands` | Here |

The last three were reasoned about, and no other design was built. The other flags choose an action or a format, as `--drop` and `--json` do, and their help says which.
The Cargo features `sabotage` and `next-format` are for [the simulator](simulator.md) and [the upgrade drill](rolling-upgrades.md), and `libfuzzer` for [fuzzing](fuzzing.md).
