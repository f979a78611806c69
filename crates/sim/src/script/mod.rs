//! Golden scripts: one story each, told in commands to the same world that seeds run on.
//!
//! Members are named by their parts in the story, not by their numbers: `g0-a` is the group's first primary, and the
//! other letters go to members as they are first mentioned or elected. So a script survives a change in timing.
//!
//! | Command | Does |
//! |---|---|
//! | `cluster groups=N routers=N [SETTING=VALUE]...` | Forms a cluster, perhaps with `log_retention`, `resync_rate`, `ceiling_lead`, `lock_reads_after` or `election_wait`. Document `g1/pallet` lives in group `g1`. |
//! | `kill`, `power-off`, `start`, `pause`, `resume NAME` | Acts on a member, or on a router such as `router-0`. |
//! | `cut NAME from NAME`, `mend` | Cuts a process off from another, its `peers`, the `routers` or the `catalog`, both ways; mends every cut. |
//! | `time-out-links` | Closes the routers' links that are cut, as kernels do after some seconds. |
//! | `back-up NAME`, `restore NAME`, `erase NAME` | Copies a member's data directory, puts it back, or empties it. |
//! | `replace NAME`, `reuse-name NAME` | Gives a member an empty machine, at a new address or the same. The first is then `NAME-old`. Both are down. |
//! | `fail-sync NAME` | Fails a member's next sync, and leaves what it wrote readable. The member stops and restarts. |
//! | `clock NAME behind=SPAN`, `clock NAME ahead=SPAN` | Sets a wall clock wrong. |
//! | `hold POINT`, `lift POINT` | Parks commits or moves on every router at one of its `HoldPoint`s. |
//! | `wait SPAN`, `elect GROUP`, `settle` | Lets time pass: a span, until a new primary, or until all is at rest. |
//! | `show GROUP` | Prints each member's state. |
//!
//! The commands that clients send are in `requests`.

mod requests;

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Duration;

use goldenscript::{ArgumentConsumer, Command, Context, Runner};
use waybill_node::State;
use waybill_router::HoldPoint;

use crate::dice::{Dice, seconds};
use crate::disk::{Contents, Harm, SyncFailure};
use crate::network::{Process, between};
use crate::world::{Death, MEMBERS, Shape, World};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// Give it to `goldenscript::run`.
#[derive(Default)]
pub struct Script(Option<Story>);

struct Story {
    world: World,
    names: BTreeMap<String, usize>,
    backups: BTreeMap<usize, Contents>,
    /// For each group's first node, the primary that the story last saw.
    primaries: BTreeMap<usize, usize>,
    requests: requests::Requests,
}

const LIMIT: Duration = seconds(10);

impl Runner for Script {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result<String> {
        let mut arguments = command.consume_args();
        let output = match (&mut self.0, command.name.as_str()) {
            (Some(story), name) => story.run(name, &mut arguments)?,
            (story, "cluster") => {
                *story = Some(Story::new(&mut arguments)?);
                String::new()
            }
            (None, _) => return Err("a script starts with `cluster`".into()),
        };
        arguments.reject_next()?;
        Ok(output)
    }
}

impl Story {
    fn new(arguments: &mut ArgumentConsumer<'_>) -> Result<Self> {
        let groups = arguments.take_key("groups").unwrap_or("1").parse()?;
        let mut shape = Shape::new(groups, arguments.take_key("routers").unwrap_or("1").parse()?);
        shape.router.test_commands = true;
        if let Some(bytes) = arguments.take_key("log_retention") {
            shape.node.replica.log_retention_bytes = bytes.parse()?;
        }
        if let Some(rate) = arguments.take_key("resync_rate") {
            shape.node.replica.resync_bytes_per_second = rate.parse()?;
        }
        if let Some(lead) = arguments.take_key("ceiling_lead") {
            shape.node.shard.ceiling_lead = span(lead)?;
        }
        if let Some(count) = arguments.take_key("lock_reads_after") {
            shape.router.lock_reads_after = count.parse()?;
        }
        if let Some(wait) = arguments.take_key("election_wait") {
            shape.router.election_wait = span(wait)?;
        }
        let mut world = World::new(shape, Dice::new(0), false)?;
        world.register_groups(groups)?;
        requests::create_collection(&mut world)?;
        let (names, backups, primaries, requests) = Default::default();
        let mut story = Self { world, names, backups, primaries, requests };
        for group in 0..groups as usize {
            story.elect(group * MEMBERS)?;
        }
        story.world.settle()?;
        Ok(story)
    }

    fn run(&mut self, command: &str, arguments: &mut ArgumentConsumer<'_>) -> Result<String> {
        match command {
            "kill" | "power-off" | "start" | "pause" | "resume" | "clock" => {
                let process = self.process(next(arguments)?)?;
                match command {
                    "kill" => self.world.stop(process, Death::Killed),
                    "power-off" => self.world.stop(process, Death::PowerLoss),
                    "start" => self.world.start(process)?,
                    "pause" => self.world.machine(process).paused = true,
                    "resume" => self.world.resume(process),
                    _ => {
                        self.world.machine(process).clock.wall_error_ms = match arguments.take_key("ahead") {
                            Some(ahead) => span(ahead)?.as_millis() as i64,
                            None => {
                                -(span(arguments.take_key("behind").ok_or("behind by how much?")?)?.as_millis() as i64)
                            }
                        };
                    }
                }
            }
            "cut" => {
                let (one, _from) = (self.process(next(arguments)?)?, next(arguments)?);
                let others = match (one, next(arguments)?) {
                    (Process::Node(node), "peers") => {
                        World::members(self.world.slot_of(node)).map(Process::Node).collect()
                    }
                    (_, "routers") => (0..self.world.routers.len()).map(Process::Router).collect(),
                    (_, "catalog") => World::members(self.world.slots().end - 1).map(Process::Node).collect(),
                    (_, name) => vec![self.process(name)?],
                };
                self.world.network.cut(between(&[one], &others, true), false);
            }
            "replace" | "reuse-name" => {
                let name = next(arguments)?;
                let slot = self.member(name)?;
                let renew = if command == "replace" { World::replace } else { World::reuse_name };
                self.names.insert(format!("{name}-old"), renew(&mut self.world, slot, Death::Killed));
            }
            "time-out-links" => self.world.time_out_links(),
            "mend" => self.world.network.cuts().into_iter().for_each(|cut| self.world.mend(cut)),
            "back-up" | "restore" | "erase" | "fail-sync" => {
                let node = self.member(next(arguments)?)?;
                let mut drive = self.world.nodes[node].disk.drive();
                match command {
                    "back-up" => drop(self.backups.insert(node, drive.back_up())),
                    "fail-sync" => drive.next_sync = Some(SyncFailure::PagesKept),
                    "restore" => drive.harm(Harm::Old, self.backups.get(&node).ok_or("there is no backup")?),
                    _ => drive.harm(Harm::Empty, &Contents::default()),
                }
            }
            "hold" | "lift" => {
                let name = next(arguments)?;
                let point =
                    HoldPoint::ALL.into_iter().find(|point| format!("{point:?}") == name).ok_or("no such point")?;
                for router in self.world.routers.iter().filter_map(|host| host.core()) {
                    if command == "hold" { router.hold(point, None)? } else { router.lift(point) }
                }
            }
            "wait" => self.world.run_for(span(next(arguments)?)?)?,
            "elect" => return self.elect(group(next(arguments)?)?),
            "settle" => self.world.settle()?,
            "show" => return self.show(next(arguments)?),
            _ => return self.requests.run(&mut self.world, command, arguments),
        }
        Ok(String::new())
    }

    fn elect(&mut self, group: usize) -> Result<String> {
        let last = self.primaries.get(&group).copied();
        let successor = |world: &World| world.primary(group).filter(|&node| Some(node) != last);
        self.world.poll_until(LIMIT, |world| successor(world).is_some())?;
        let Some(node) = successor(&self.world) else { return Ok(format!("no new primary in {LIMIT:?}")) };
        self.primaries.insert(group, node);
        Ok(format!("{} is elected", self.name(node)))
    }

    fn show(&mut self, group_name: &str) -> Result<String> {
        // Members that have had no part yet are named only for now: one may have to be the next primary.
        let (mut lines, names) = (Vec::new(), self.names.clone());
        for node in World::members(group(group_name)?) {
            let name = self.name(node);
            let Some(status) = self.world.nodes[node].status() else {
                lines.push(format!("{name} down"));
                continue;
            };
            let state = match status.replica.state {
                State::Primary => "primary",
                State::Secondary => "secondary",
                State::Recovering => "recovering",
            };
            let counters = status.replica.counters;
            let counts = [
                ("prepared", status.prepared as u64),
                ("rolled_back_ops", counters.rolled_back_ops),
                ("resyncs", counters.resyncs),
                ("damaged_logs", counters.damaged_logs),
            ];
            let counts = counts.iter().filter(|(_, count)| *count > 0).map(|(what, count)| format!(" {what}={count}"));
            let explained = status.replica.state == State::Recovering && status.replica.waiting_for.is_some();
            lines.push(format!(
                "{name} {state}{}{}",
                counts.collect::<String>(),
                if explained { ", and says why" } else { "" }
            ));
        }
        self.names = names;
        lines.sort();
        Ok(lines.join("\n"))
    }

    fn process(&mut self, name: &str) -> Result<Process> {
        match name.strip_prefix("router-") {
            Some(number) => Ok(Process::Router(number.parse()?)),
            None => self.member(name).map(Process::Node),
        }
    }

    fn member(&mut self, name: &str) -> Result<usize> {
        if !self.names.contains_key(name) {
            let mut members = World::members(group(name.split('-').next().unwrap_or_default())?);
            let unnamed = members.find(|node| !self.names.values().any(|named| named == node));
            self.names.insert(name.to_owned(), unnamed.ok_or("every member has a name already")?);
        }
        Ok(self.names[name])
    }

    fn name(&mut self, node: usize) -> String {
        let mut names = ('a'..='z').map(|letter| format!("g{}-{letter}", node / MEMBERS));
        let known = self.names.iter().find(|(_, named)| **named == node).map(|(name, _)| name.clone());
        let name =
            known.or_else(|| names.find(|name| !self.names.contains_key(name))).expect("a group has few members");
        self.names.insert(name.clone(), node);
        name
    }
}

fn next<'a>(arguments: &mut ArgumentConsumer<'a>) -> Result<&'a str> {
    Ok(arguments.next_pos().ok_or("an argument is missing")?)
}

/// The first node of a group such as `g1`.
fn group(name: &str) -> Result<usize> {
    Ok(name.strip_prefix('g').ok_or("expected a group, such as g0")?.parse::<usize>()? * MEMBERS)
}

fn span(text: &str) -> Result<Duration> {
    match text.strip_suffix("ms") {
        Some(count) => Ok(Duration::from_millis(count.parse()?)),
        None => Ok(seconds(text.strip_suffix('s').ok_or("expected a span, such as 2s or 50ms")?.parse()?)),
    }
}
