//! Users and roles: who may do what. Whatever no role allows is denied.

mod action;
mod custom_role;
mod inheritance;
mod principals;
mod privilege;
mod role;
mod user;

pub use action::Action;
pub use custom_role::CustomRole;
pub use inheritance::Inherited;
pub use principals::Principals;
pub use privilege::{Privileges, Resource};
pub use role::{ADMIN_DATABASE, Role, RoleName};
pub use user::{OPERATOR, User, UserName};
