//! `waybill cluster grow` and `shrink`. The group does the work, so each may be interrupted at any point, and repeated.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use waybill_protocol::{GroupId, MemberId, Membership};
use waybill_server::GroupName;

use super::groups::Target;
use super::launch;
use super::layout::{Layout, Replacement};
use super::status::ProcessStatus;

const CHECK_EVERY: Duration = Duration::from_millis(500);

pub(super) fn grow(dir: &Path, name: &str) -> anyhow::Result<()> {
    let lock = Layout::lock(dir)?;
    let mut layout = Layout::load(dir)?;
    let group = group_named(&layout, name)?;
    let vacant = (layout.members(group).len() + 1..=Membership::SIZE_MAX).map(|place| MemberId(place as u64));
    layout.replacements.extend(vacant.map(|member| Replacement { group, member, unfinished: false, removed: false }));
    layout.check()?;
    layout.save()?;
    let added = layout.members(group).split_off(Membership::FOUNDERS);
    for node in added.iter().filter(|node| launch::pid(&layout, node).is_none()) {
        launch::start(&layout, node, launch::Start::Again)?;
    }
    drop(lock);
    for node in added {
        while let status = ProcessStatus::ask(&layout, node.clone())
            && !status.is_healthy()
        {
            ensure!(
                status.pid.is_some(),
                "{}\nRepeat this command to start it again.",
                launch::last_words(&layout, &node)
            );
            status.wait().inspect(|wait| eprintln!("{} is waiting for {wait}", node.name));
            std::thread::sleep(CHECK_EVERY);
        }
        println!("{}", node.name);
    }
    Ok(())
}

pub(super) fn shrink(target: &Target, name: &str) -> anyhow::Result<()> {
    let ask = || target.run(bson::doc! { "shrinkGroup": name }).map(drop);
    let Some(dir) = &target.dir else { return ask() };
    let _lock = Layout::lock(dir)?;
    let mut layout = Layout::load(dir)?;
    let group = group_named(&layout, name)?;
    ask()?;
    // They stop by themselves on hearing the news, but they may be paused or cut off.
    let leaving = layout.members(group).split_off(Membership::FOUNDERS);
    launch::stop(&layout, &leaving)?;
    for node in
        layout.replacements.iter_mut().filter(|it| it.group == group && it.member.0 as usize > Membership::FOUNDERS)
    {
        (node.removed, node.unfinished) = (true, false);
    }
    layout.save()?;
    leaving.iter().for_each(|node| eprintln!("{} may be deleted.", layout.data_dir(node).display()));
    Ok(())
}

fn group_named(layout: &Layout, name: &str) -> anyhow::Result<GroupId> {
    let found = layout.data_groups().chain([GroupId::CATALOG]).find(|&group| GroupName(group).to_string() == name);
    found.with_context(|| format!("this cluster has no group {name:?}; `waybill cluster status` lists them"))
}
