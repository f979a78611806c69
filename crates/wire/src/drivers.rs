//! What a connection's first `hello` tells of its driver. Drivers differ in how they bear a router that is stopping or cut off.

use bson::{RawBsonRef, RawDocument};
use waybill_document::trusted;

use crate::call::Call;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Driver {
    Go,
    Java,
    Node,
    PyMongo,
    Other,
    /// That of Waybill's own tools, which try one router after another.
    Own,
    /// The client has not described itself, as every driver does.
    #[default]
    Absent,
}

/// What a driver has opened a connection for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Pooled,
    Monitor,
    Unknown,
}

impl Driver {
    /// From a handshake's `client` field. A library that wraps a driver adds its own name after that one's.
    pub(crate) fn of(client: &RawDocument) -> Self {
        let name = client.get_document("driver").and_then(|driver| driver.get_str("name")).unwrap_or_default();
        let known = [
            ("mongo-go-driver", Self::Go),
            ("mongo-java-driver", Self::Java),
            ("nodejs", Self::Node),
            ("PyMongo", Self::PyMongo),
            ("waybill", Self::Own),
        ];
        known.into_iter().find(|(prefix, _)| name.starts_with(prefix)).map_or(Self::Other, |(_, driver)| driver)
    }

    /// Whether it has monitors, and a pool for each router.
    pub(crate) fn is_stock(self) -> bool {
        !matches!(self, Self::Own | Self::Absent)
    }
}

impl Role {
    /// No monitor logs in, PyMongo's offer no compression, and a load-balanced driver has none.
    pub(crate) fn of(call: &Call<'_>, client: &RawDocument) -> Self {
        let hello = trusted(&call.message.body);
        let has = |field| hello.get(field).is_ok_and(|value| value.is_some_and(|it| it != RawBsonRef::Boolean(false)));
        let is_pymongo = Driver::of(client) == Driver::PyMongo;
        if has("speculativeAuthenticate")
            || has("saslSupportedMechs")
            || has("loadBalanced")
            || is_pymongo && has("compression")
        {
            Self::Pooled
        } else if is_pymongo || call.connection.enforces_access() {
            Self::Monitor
        } else {
            Self::Unknown
        }
    }
}
