//! `clusterStatus`: what every member says of itself. `waybill cluster status --uri` and the console both show it.

use waybill_document::trusted;
use waybill_router::{GroupSurvey, MemberSurvey, Result};

use crate::call::Call;

/// `{clusterStatus: 1}` gives `groups`, each with what its `members` say of themselves, and any `refusal` of it by this
/// router. It works while groups have no primary.
pub(super) async fn cluster_status(call: &mut Call<'_>) -> Result<()> {
    call.finish_arguments()?;
    let groups = call.worker().survey().await;
    call.reply.array("groups", groups, |list, place, GroupSurvey { name, members, refusal, .. }| {
        list.object(place, |group| {
            group.string("name", &name);
            if let Some(refusal) = &refusal {
                group.string("refusal", refusal);
            }
            group.array("members", members, |list, place, member| {
                let MemberSurvey { member, address, report } = member;
                list.object(place, |entry| {
                    entry.count("member", member).string("address", &address);
                    match &report {
                        Some(report) => entry.fields(trusted(report)),
                        None => entry.string("state", "unreachable"),
                    };
                })
            });
        })
    });
    Ok(())
}
