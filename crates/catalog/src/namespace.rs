//! A namespace is a database's name, a dot, and a collection's or a view's name.

use waybill_document::{Code, Error, Result};

const NAMESPACE_BYTES_MAX: usize = 255;

pub fn check_namespace(namespace: &str) -> Result<()> {
    let valid = namespace.split_once('.').is_some_and(|(database, collection)| {
        !database.is_empty()
            && !database.contains(['/', '\\', ' ', '"'])
            && !collection.is_empty()
            && !collection.starts_with('.')
    });
    if valid && namespace.len() <= NAMESPACE_BYTES_MAX && !namespace.contains(['\0', '$']) {
        return Ok(());
    }
    Err(Error::new(Code::InvalidNamespace, format!("Invalid namespace specified '{namespace}'")))
}

pub fn database_of(namespace: &str) -> &str {
    namespace.split_once('.').map_or(namespace, |(database, _)| database)
}
