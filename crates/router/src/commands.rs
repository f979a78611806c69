//! How the crate's users reach an operation's administrative commands, which are not its own methods.

use crate::access::AccessCommand;
use crate::admin::AdminCommand;
use crate::ddl::DdlCommand;
use crate::operation::Operation;
use crate::reshape::BalancerCommand;

impl Operation {
    pub fn ddl(&mut self) -> DdlCommand<'_> {
        DdlCommand::of(self)
    }

    pub fn balancer(&mut self) -> BalancerCommand<'_> {
        BalancerCommand::of(self)
    }

    pub fn access(&mut self) -> AccessCommand<'_> {
        AccessCommand::of(self)
    }

    pub fn admin(&mut self) -> AdminCommand<'_> {
        AdminCommand::of(self)
    }
}
