//! An operator who keeps trying to finalise an upgrade while the processes are still being restarted into it.

use bson::{Bson, Document, doc};

use crate::client::{ADMIN, Driver, LockPredictor};
use crate::dice::seconds;
use crate::run::PROGRESS_LIMIT;
use crate::violation::{Promise, Violation, ensure};
use crate::world::{ClientId, NEXT_FORMAT, World};

pub(crate) struct Upgrade {
    operator: ClientId,
}

impl Upgrade {
    pub(crate) fn start(world: &mut World) -> Self {
        world.begin_upgrade();
        Self::finalize(world)
    }

    fn finalize(world: &mut World) -> Self {
        let operator = world.spawn(habits(world), async |mut driver| {
            insist(&mut driver, doc! {"finalizeUpgrade": i64::from(NEXT_FORMAT)}).await.map(drop)
        });
        Self { operator }
    }

    /// Once the faults are over. One success must have been enough, whatever has joined or been rolled back since.
    pub(crate) fn check(self, world: &mut World) -> Result<(), Violation> {
        world.finish(&[self.operator], PROGRESS_LIMIT, "after healing, finalising the upgrade")?;
        let inspector = world.spawn(habits(world), async |mut driver| {
            let listed = insist(&mut driver, doc! {"listShards": 1}).await?;
            let versions = insist(&mut driver, doc! {"clusterVersion": 1}).await?;
            let joining = listed.get_array("joining").map_or(&[][..], Vec::as_slice);
            let groups = versions.get_array("groups").into_iter().flatten().filter_map(Bson::as_document);
            let joined = groups.filter(|group| !joining.iter().any(|name| group.get("name") == Some(name)));
            let is_final = joined.chain([&versions]).all(|it| it.get_i64("version").ok() == Some(NEXT_FORMAT.into()));
            ensure!(is_final, Promise::Upgrade, "the upgrade was finalised, but the versions are {versions}");
            Ok(())
        });
        world.finish(&[inspector], PROGRESS_LIMIT, "reading the versions")
    }
}

fn habits(world: &World) -> LockPredictor {
    LockPredictor { timeout: seconds(2), causal: false, ..world.patient_lock_predictor() }
}

async fn insist(driver: &mut Driver, command: Document) -> Result<Document, Violation> {
    crate::watchers::insist(driver, ADMIN, command).await
}

#[cfg(test)]
mod tests {
    use waybill_protocol::GroupId;

    use super::*;
    use crate::dice::Dice;
    use crate::network::Process;
    use crate::world::Shape;

    #[test]
    fn a_lost_groups_successor_is_listed_only_once_it_is_marked() -> Result<(), Violation> {
        let mut world = World::new(Shape { has_next_build: false, ..Shape::new(2, 1) }, Dice::new(0), false)?;
        world.register_groups(2)?;
        world.processes().into_iter().try_for_each(|process| world.change_build(process, true))?;
        Upgrade::finalize(&mut world).check(&mut world)?;
        world.form_again(0)?;
        world.run_for(seconds(5))?;
        let members = World::addresses(GroupId(0)).join(",");
        for has_next_build in [false, true] {
            World::members(0).try_for_each(|node| world.change_build(Process::Node(node), has_next_build))?;
            world.run_for(seconds(5))?;
            let accept = doc! {"addShard": format!("g0/{members}"), "acceptDataLoss": true};
            let operator = world.spawn(world.patient_lock_predictor(), async move |mut driver| {
                // A router asks nothing of a successor that is not listed.
                for command in [accept, doc! {"clusterVersion": 1}] {
                    let reply = driver.call(ADMIN, command).await?;
                    ensure!(reply.success().is_some() == has_next_build, Promise::Upgrade, "{reply:?}");
                }
                Ok(())
            });
            world.finish(&[operator], seconds(60), "accepting the loss")?;
        }
        assert!(World::members(0).all(|node| world.nodes[node].formats().required == NEXT_FORMAT));
        Ok(())
    }
}
